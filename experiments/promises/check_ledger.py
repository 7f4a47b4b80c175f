"""Judges the ledger: each cell must behave as one register, in queries, restores and the feed."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf
from typing import Any

from cells import SERIES, Row, row_of, writer
from record import Op, Verdict, of, saved

Cell = tuple[Row, str]
# A restore has every write from a second before its time.
RESTORE_SLACK = 1.0


def refused(op: Op) -> bool:
    return bool(op["status"] == 503 or 400 <= op["status"] < 500)


def acknowledged(op: Op) -> float:
    """When the client knew that it was saved. MQTT's 202 is only the broker's word."""
    return op["end"] if saved(op) and op["status"] != 202 else inf


def outranked(op: Op) -> float:
    """Whatever is sent after this time wins over it."""
    return op["end"] if op["status"] == 504 else acknowledged(op)


def covers(scope: Op, row: Row) -> bool:
    table, series, at = row
    same = scope["table"] == table and scope["series"] in (None, series)
    return bool(same and scope["first"] <= at <= scope["last"])


def name(op: Op) -> str:
    told = {key: op[key] for key in ("id", "way", "node", "status") if key in op}
    return f"{op['kind']} {told} at {op['start']:.3f}..{op['end']:.3f}"


@dataclass
class Life:
    """A value was in force at some time before `by`, and at some time after `still`."""

    write: Op
    by: float
    still: float
    witness: Op

    def precedes(self, other: Life) -> bool:
        return bool(
            self.by < other.still or outranked(self.write) < other.write["start"]
        )


class Ledger:
    def __init__(self, ops: list[Op], verdict: Verdict) -> None:
        self.verdict = verdict
        self.lives: dict[Row, dict[str, dict[int, Life]]] = {}
        self.writes = {op["id"]: op for op in of(ops, "write")}
        self.deletes: dict[Row, list[Op]] = defaultdict(list)
        self.rows: dict[tuple[str, int], list[Row]] = defaultdict(list)
        for op in self.writes.values():
            for series, at, names in op["rows"] if not refused(op) else []:
                fields = self.lives.setdefault((op["table"], series, at), {})
                for field in names:
                    life = Life(op, acknowledged(op), op["start"], op)
                    fields.setdefault(field, {})[op["id"]] = life
        for row in self.lives:
            self.rows[row[:2]].append(row)
        for op in of(ops, "delete"):
            for at in range(op["first"], op["last"] + 1) if not refused(op) else []:
                self.deletes[op["table"], op["series"], at].append(op)

    def life(self, row: Row, field: str, found: Any, op: Op) -> Life | None:
        write = writer(found, row, field)
        life = self.lives.get(row, {}).get(field, {}).get(write or 0)
        if life and life.write["start"] < op["end"]:
            return life
        source = self.writes.get(write)
        rule = "refused write shows" if source and refused(source) else "invented value"
        self.verdict.fail(rule, f"{row} {field}={found!r} in {name(op)}")
        return None

    def decode(self, read: Op, op: Op) -> dict[Cell, Life]:
        shown, rows = {}, set()
        for found in read["found"]:
            row = row_of(read["table"], found, found["time"])
            if not row or not covers(read, row) or row in rows:
                self.verdict.fail("stray or double row", f"{found} in {name(op)}")
                continue
            rows.add(row)
            for field in found.keys() - {"time", "site", "id"}:
                if life := self.life(row, field, found[field], op):
                    shown[row, field] = life
        return shown

    def cells(self, read: Op) -> Iterator[tuple[Cell, dict[int, Life]]]:
        wanted = range(len(SERIES)) if read["series"] is None else [read["series"]]
        for series in wanted:
            for row in self.rows[read["table"], series]:
                if read["first"] <= row[2] <= read["last"]:
                    for field, lives in self.lives[row].items():
                        yield (row, field), lives

    def may_erase(self, row: Row, life: Life, before: float) -> bool:
        """Whether a delete can have come after the value's last sighting."""
        return any(
            delete["start"] < before
            and outranked(delete) > life.write["start"]
            and acknowledged(delete) > life.still
            for delete in self.deletes.get(row, [])
        )

    def erased_for_good(self, row: Row, life: Life) -> bool:
        deletes = self.deletes.get(row, [])
        unknown = [it for it in deletes if it["final"] or not saved(it)]
        return any(outranked(it) > life.write["start"] for it in unknown)

    def check_reads(self, reads: list[Op]) -> None:
        decoded = [(read, self.decode(read, read)) for read in reads]
        for read, shown in decoded:
            self.verdict.checked["values read"] += len(shown)
            for life in shown.values():
                life.by = min(life.by, read["end"])
                if read["start"] > life.still:
                    life.still, life.witness = read["start"], read
        for read, shown in decoded:
            for cell, lives in self.cells(read):
                for life in lives.values() if cell not in shown else []:
                    queued = life.write["status"] == 202 and read.get("closing")
                    if life.by < read["start"] or queued:
                        back = life.still > read["end"]
                        if back or not self.may_erase(cell[0], life, read["end"]):
                            evidence = f"{cell} of {name(life.write)} in {name(read)}"
                            self.verdict.fail("P1 value is missing", evidence)
        for row, fields in self.lives.items():
            for field, lives in fields.items():
                self.check_order((row, field), list(lives.values()))

    def check_order(self, cell: Cell, lives: list[Life]) -> None:
        self.verdict.checked["cells"] += 1
        for seen in (life for life in lives if life.witness is not life.write):
            told = f"{cell} of {name(seen.write)} in {name(seen.witness)}"
            for other in lives:
                if other is not seen and other.by < seen.still and seen.precedes(other):
                    self.verdict.fail(
                        "P6 older value wins", f"{told} over {name(other.write)}"
                    )
            for delete in self.deletes.get(cell[0], []):
                earlier = min(seen.by, outranked(seen.write)) < delete["start"]
                if earlier and acknowledged(delete) < seen.still:
                    self.verdict.fail(
                        "deleted value shows", f"{told} after {name(delete)}"
                    )

    def check_restore(self, op: Op) -> None:
        """The copy must have all that was acknowledged before its newest write was sent."""
        reads = [(it, self.decode(it, op)) for it in op["reads"] if saved(it)]
        sent = [life.write["start"] for _, shown in reads for life in shown.values()]
        since, until = (
            max([op["moment"] - RESTORE_SLACK, *sent]),
            op["moment"] + RESTORE_SLACK,
        )
        if since > until:
            self.verdict.fail("P8 restore has a later write", f"{since} in {name(op)}")
        for read, shown in reads:
            self.verdict.checked["values in restores"] += len(shown)
            for cell, lives in self.cells(read):
                here, deletes = shown.get(cell), self.deletes.get(cell[0], [])
                for life in lives.values():
                    if life is here or acknowledged(life.write) >= since:
                        continue
                    erased = self.erased_for_good(cell[0], life) or any(
                        it["start"] < until and outranked(it) > life.write["start"]
                        for it in deletes
                    )
                    if (
                        outranked(here.write) < life.write["start"]
                        if here
                        else not erased
                    ):
                        evidence = f"{cell} of {name(life.write)} in {name(op)}"
                        self.verdict.fail("P8 restore lacks a write", evidence)
                for it in deletes if here else []:
                    limit = op["start"] if it["final"] else since
                    if (
                        here
                        and outranked(here.write) < it["start"]
                        and acknowledged(it) < limit
                    ):
                        evidence = f"{cell} after {name(it)} in {name(op)}"
                        self.verdict.fail("P8 restore has a deleted value", evidence)

    def check_feed(self, table: str, answers: list[Op]) -> None:
        delivered: dict[Cell, dict[int, float]] = defaultdict(dict)
        newest: dict[int, Op] = {}
        for op in answers:
            for line in (line for line in op["found"] if "event" not in line):
                row = row_of(line["table"], line["tags"], line["time"])
                if not row or row[0] != table:
                    self.verdict.fail("stray or double row", f"{line} in {name(op)}")
                    continue
                for field, found in line["fields"].items():
                    life = self.life(row, field, found, op)
                    if not life or life.write["id"] in delivered[row, field]:
                        continue
                    self.verdict.checked["values in the feed"] += 1
                    delivered[row, field][life.write["id"]] = op["start"]
                    ahead = newest.setdefault(row[1], life.write)
                    if outranked(life.write) < ahead["start"]:
                        evidence = f"{row}: {name(life.write)} after {name(ahead)}"
                        self.verdict.fail("P9 feed is out of order", evidence)
                    newest[row[1]] = max(ahead, life.write, key=lambda it: it["start"])
        begun = next((op["end"] for op in answers if saved(op)), inf)
        marks = [op["start"] for op in answers if op["caught_up"]]
        everything = {"table": table, "series": None, "first": 0, "last": inf}
        for cell, lives in self.cells(everything):
            for write, life in lives.items():
                due = next((mark for mark in marks if mark > life.by), None)
                late = due and delivered[cell].get(write, inf) > due
                late = late and life.write["start"] > begun
                if late and not self.erased_for_good(cell[0], life):
                    evidence = f"{cell} of {name(life.write)}, due at {due}"
                    self.verdict.fail("P9 feed skips a row", evidence)
        if not answers[-1]["caught_up"]:
            self.verdict.fail("feed has not caught up", str(answers[-1])[:400])


def check(ops: list[Op], verdict: Verdict) -> None:
    ledger = Ledger(ops, verdict)
    ledger.check_reads([op for op in of(ops, "read") if saved(op)])
    for op in of(ops, "restore"):
        ledger.check_restore(op)
    answers = of(ops, "feed")
    for table in sorted({op["table"] for op in answers}):
        ledger.check_feed(table, [op for op in answers if op["table"] == table])
