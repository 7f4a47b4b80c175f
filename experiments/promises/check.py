#!/usr/bin/env python3
"""Checks a record against the promises: `check.py FOLDER`. It exits with 1 if one is broken."""

from __future__ import annotations

import gc
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

import bulk
import check_ledger
import flood
import odd
import story
from record import Op, Verdict, load, of, saved

# A request that a fault has held up may fail a little after the fault has ended.
AFTERMATH = 10
HUNG = 100


def check_service(ops: list[Op], verdict: Verdict) -> None:
    planned, faults = of(ops, "planned"), of(ops, "fault")
    for op in of(
        ops,
        "write",
        "read",
        "delete",
        "batch",
        "erase",
        "ask",
        "feed",
        "odd write",
        "odd read",
    ):
        during = [it for it in planned if it["start"] <= op["start"] <= it["end"]]
        struck = any(
            op["end"] > it["start"] and op["start"] < it["end"] + AFTERMATH
            for it in faults
        )
        if during and not struck:
            verdict.checked["requests in planned work"] += 1
            if not saved(op):
                told = {
                    key: op.get(key)
                    for key in ("kind", "start", "end", "node", "status", "error")
                }
                verdict.fail("P7 request fails", f"{during[0]['name']}: {told}")
        elif op["end"] - op["start"] > HUNG:
            verdict.fail("a request hangs", str(op)[:400])
        elif op.get("closing") and not saved(op):
            verdict.fail("no service after the faults", str(op))
    digests = defaultdict(set)
    for op in of(ops, "status"):
        verdict.checked["digests of the catalog"] += 1
        digests[op["sequence"]].add(op["digest"])
    for sequence, found in digests.items():
        if len(found) > 1:
            verdict.fail("P2 catalogs differ", f"entry {sequence}: {found}")
    for op in of(ops, "exit"):
        if op["code"] not in (0, -9) and op["name"] != "subscriber":
            verdict.fail("a process ends by itself", str(op))
    for op in of(ops, "panic", "abort"):
        verdict.fail(op["kind"], op["said"])
    for op in of(ops, "command"):
        if op["code"]:
            verdict.fail("a command fails", f"{op['name']}: {op['said'][-600:]}")


def describe(ops: list[Op]) -> None:
    """What the run reached, so that a quiet one is not taken for a hard one."""
    statuses, errors = defaultdict[str, Counter[int]](Counter), Counter[str]()
    for op in ops:
        if "status" in op:
            kind = f"{op['kind']} {op.get('way') or op.get('step') or ''}".strip()
            statuses[kind][op["status"]] += 1
            if op["status"] not in (0, 503, 504) and not saved(op):
                errors[
                    f"{kind} {op['status']} {re.sub(r'[0-9]+', 'N', op['error'])[:170]}"
                ] += 1
    print(
        "; ".join(f"{kind} {dict(counts)}" for kind, counts in sorted(statuses.items()))
    )
    for error, count in errors.most_common(12):
        print(f"  {count} x {error}")
    owners = {
        (it["db"], row["id"], row.get("owner"))
        for it in of(ops, "shards")
        for row in it["rows"]
    }
    shards = {owner[:2] for owner in owners}
    most = max((len(it["rows"]) for it in of(ops, "shards")), default=0)
    peaks = Counter[tuple[int, str]]()
    for op in of(ops, "metrics"):
        peaks |= Counter({(op["node"], key): it for key, it in op["values"].items()})
    totals = {
        key: sum(it for (_, k), it in peaks.items() if k == key) for _, key in peaks
    }
    print(
        f"{len(of(ops, 'fault'))} faults; {len(shards)} shards, at most {most} at once;",
        end=" ",
    )
    print(f"{len(owners) - len(shards)} further owners; at least {totals}")


def judge(ops: list[Op]) -> Verdict:
    verdict = Verdict()
    for part in (
        check_service,
        check_ledger.check,
        story.check,
        odd.check,
        flood.check,
        bulk.check,
    ):
        part(ops, verdict)
    return verdict


def report(folder: Path) -> bool:
    gc.disable()
    ops = load(folder)
    describe(ops)
    verdict = judge(ops)
    print("checked:", dict(verdict.checked))
    for rule, count in Counter(rule for rule, _ in verdict.broken).items():
        print(f"BROKEN {count} x {rule}")
        for evidence in [it for other, it in verdict.broken if other == rule][:4]:
            print("   ", evidence[:900])
    print("a promise is broken" if verdict.broken else "all promises hold")
    return not verdict.broken


if __name__ == "__main__":
    sys.exit(0 if report(Path(sys.argv[1])) else 1)
