#!/usr/bin/env python3
"""Plants one fault at a time in a sound record, and demands that the checker names it."""

from __future__ import annotations

import copy
import sys
from collections.abc import Callable
from pathlib import Path

import bulk
import check
import check_ledger
import odd
import story
from cells import EPOCH, SERIES, value
from record import Op, Verdict, load, of, saved

from client import stamp

# A row that no client writes, so each planted history is the whole of its cell's.
ROW = ("l0", 0, 900_000)
TAGS = {"site": SERIES[0][0], "id": SERIES[0][1]}
TIME = stamp(EPOCH + ROW[2])
Plant = Callable[[list[Op]], object]


def history(*steps: tuple[str, int, int]) -> Plant:
    """Steps in turn after the record's end: a write and its status, a delete, or a read."""

    def plant(ops: list[Op]) -> None:
        scope = {"table": "l0", "series": 0, "first": ROW[2], "last": ROW[2]}
        for kind, write, status in steps:
            start, write = max(op["end"] for op in ops) + 1, write and write + 8_000_000
            op: Op = {"kind": kind, "start": start, "end": start + 1, "status": status}
            if kind == "write":
                op |= {"id": write, "table": "l0", "rows": [[0, ROW[2], ["i"]]]}
            else:
                found = (
                    [TAGS | {"time": TIME, "i": value(write, ROW, "i")}]
                    if write
                    else []
                )
                op |= scope | {"found": found, "final": False}
            ops.append(op)

    return plant


def last(ops: list[Op], kind: str, key: str, **facts: object) -> Op:
    """Replaces that request by a copy, which may be changed."""
    fits = (op for op in reversed(of(ops, kind)) if facts.items() <= op.items())
    op = next(op for op in fits if op.get(key))
    ops[ops.index(op)] = changed = copy.deepcopy(op)
    return changed


def flip_bit(ops: list[Op]) -> None:
    row = next(it for it in last(ops, "read", "found")["found"] if "g" in it)
    row["g"] ^= 1 << 40


def double_row(ops: list[Op]) -> None:
    found = last(ops, "read", "found")["found"]
    found.append(found[0])


def lose_in_restore(ops: list[Op]) -> None:
    last(ops, "restore", "reads")["reads"][0]["found"].pop(0)


def backdate_restore(ops: list[Op]) -> None:
    last(ops, "restore", "reads")["moment"] -= 3600


def rows_of_feed(ops: list[Op]) -> list[Op]:
    op = max(of(ops, "feed"), key=lambda op: (op["table"] == "l1", len(op["found"])))
    found: list[Op] = last(ops, "feed", "found", start=op["start"])["found"]
    return found


def skip_in_feed(ops: list[Op]) -> None:
    found = rows_of_feed(ops)
    found.remove(next(line for line in found if "time" in line))


def lose_in_bulk(ops: list[Op]) -> None:
    last(ops, "ask", "found", shape="by time", table="b0")["found"][0]["n"] -= 1
    asks = [
        op for op in of(ops, "ask") if op["table"] == "b0" and op["shape"] == "by time"
    ]
    ops[:] = [op for op in of(ops, "batch", "erase") if op["table"] == "b0"] + asks[-1:]


def miscount_rollup(ops: list[Op]) -> None:
    last(ops, "story", "answer", step="figures", status=200)["answer"][0]["n"] += 1


def fail_in_roll(ops: list[Op]) -> None:
    history(("write", 1, 503))(ops)
    ops[-1] |= {"start": ops[-1]["start"] + 60, "end": ops[-1]["end"] + 60}
    ops.append(ops[-1] | {"kind": "planned", "name": "roll"})


def fork_catalog(ops: list[Op]) -> None:
    ops.append(of(ops, "status")[0] | {"digest": "another"})


W1, W2, UNSURE = ("write", 1, 204), ("write", 2, 204), ("write", 1, 504)
R1, R2, NONE, DELETE = (
    ("read", 1, 200),
    ("read", 2, 200),
    ("read", 0, 200),
    ("delete", 0, 200),
)
LEDGER = check_ledger.check
PLANTS: list[tuple[str | None, Callable[[list[Op], Verdict], None], Plant]] = [
    (None, LEDGER, history(UNSURE, NONE, R1, W2, R2, DELETE, NONE)),
    ("P1 value is missing", LEDGER, history(W1, NONE)),
    ("P1 value is missing", LEDGER, history(UNSURE, R1, NONE)),
    ("P1 value is missing", LEDGER, history(DELETE, W1, NONE)),
    (
        "P1 value is missing",
        LEDGER,
        lambda ops: last(ops, "read", "found", table="mq")["found"].pop(),
    ),
    ("P6 older value wins", LEDGER, history(W1, W2, R1)),
    ("P6 older value wins", LEDGER, history(UNSURE, W2, R1)),
    ("P6 older value wins", LEDGER, history(("write", 1, 0), R1, W2, R2, R1)),
    ("refused write shows", LEDGER, history(("write", 1, 503), R1)),
    ("deleted value shows", LEDGER, history(W1, DELETE, R1)),
    ("invented value", LEDGER, flip_bit),
    ("stray or double row", LEDGER, double_row),
    ("P8 restore lacks a write", LEDGER, lose_in_restore),
    ("P8 restore has a later write", LEDGER, backdate_restore),
    ("P9 feed skips a row", LEDGER, skip_in_feed),
    ("P9 feed is out of order", LEDGER, lambda ops: rows_of_feed(ops).reverse()),
    ("wrong answer", bulk.check, lose_in_bulk),
    (
        "a row is misread",
        odd.check,
        lambda ops: last(ops, "odd read", "found")["found"].pop(),
    ),
    (
        "P9 a row is misdelivered",
        odd.check,
        lambda ops: last(ops, "odd feed", "found")["found"].clear(),
    ),
    ("story is wrong", story.check, miscount_rollup),
    ("P7 request fails", check.check_service, fail_in_roll),
    ("P2 catalogs differ", check.check_service, fork_catalog),
]


def main() -> None:
    sound, missed = load(Path(sys.argv[1])), 0
    # A few of the queries are enough here, and make it quick.
    spared = {
        id(op) for n, op in enumerate(of(sound, "read")[:-4]) if n % 50 or not saved(op)
    }
    sound = [op for op in sound if id(op) not in spared]
    for rule, part, plant in PLANTS:
        ops, verdict = list(sound), Verdict()
        plant(ops)
        part(ops, verdict)
        named = {it for it, _ in verdict.broken}
        right = rule in named if rule else not named
        missed += not right
        print(
            "ok    " if right else "MISSED",
            rule or "a sound history",
            sorted(named),
            flush=True,
        )
    sys.exit(bool(missed))


if __name__ == "__main__":
    main()
