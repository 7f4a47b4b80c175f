"""One client for each small database: undeletes, final erasures, retention, rollups and restores.

It waits for each answer, so the state is known exactly. An unknown outcome ends the story.
"""

from __future__ import annotations

import copy
import itertools
import time
from collections import defaultdict
from datetime import UTC, datetime
from typing import Any

from record import Op, Verdict, of, saved

from client import Client, Reply, call, query, stamp

HOURS, DAY = 96, 86_400
RAW = "SELECT id, time, v FROM t"
FIGURES = "SELECT id, date_bin(interval '1 day', time) AS day, count(v) n, sum(v) v, min(v) low FROM daily.t GROUP BY 1, 2"
Rows = dict[tuple[str, int], int]


class Teller:
    """Rows lie half an hour from every whole number of hours ago, so none expires in a story."""

    def __init__(self, client: Client, db: str) -> None:
        self.client, self.db, self.pick = client, db, client.random
        self.newest, self.kept = int(time.time()) - 1800, HOURS + 1
        self.marks: list[str] = []

    def order(
        self, step: str, method: str, path: str, body: Any, **facts: Any
    ) -> Reply:
        start, wait = time.monotonic(), {"Prefer": "wait=60"}
        reply = call(self.client.port(), method, path, body, headers=wait)
        facts |= {"db": self.db, "step": step, "answer": reply.json()}
        self.client.add("story", start, **facts, **reply.facts())
        return reply

    def look(self, db: str, mark: int | None = None) -> None:
        for step, sql in [("raw", RAW), ("figures", FIGURES)]:
            start = time.monotonic()
            reply = query(self.client.port(), db, sql)
            facts = {"db": self.db, "step": step, "mark": mark, "answer": reply.json()}
            self.client.add("story", start, **facts, **reply.facts())

    def at(self) -> int:
        return self.newest - 3600 * self.pick.randrange(self.kept - 1)

    def write(self, count: int) -> Reply:
        rows = [
            (self.pick.choice("abcd"), self.at(), self.pick.randrange(10**6))
            for _ in range(count)
        ]
        body = "\n".join(
            f"t,id={device} v={v}i {at}" for device, at, v in rows
        ).encode()
        path = f"/api/v3/write_lp?db={self.db}&precision=s"
        while True:
            reply = self.order("write", "POST", path, body, rows=rows)
            if reply.status not in (0, 503, 504):
                return reply
            time.sleep(0.3)

    def step(self) -> Reply:
        chance, table = self.pick.random(), {"db": self.db, "table": "t"}
        if chance < 0.3:
            return self.write(self.pick.choice([1, 3, 30]))
        if chance < 0.55:
            device, (first, last) = (
                self.pick.choice("abcd"),
                sorted([self.at(), self.at()]),
            )
            span = {"start": f"{stamp(first)}Z", "stop": f"{stamp(last + 1)}Z"}
            body = table | span | {"tags": {"id": device}, "now": chance < 0.37}
            scope = {"device": device, "first": first, "last": last}
            return self.order("delete", "POST", "/api/v3/delete", body, **scope)
        if chance < 0.7:
            return self.order("undelete", "POST", "/api/v3/undelete", table)
        if chance < 0.77 and not self.client.plan.rolling and self.kept > 20:
            self.kept -= self.pick.randint(2, 15)
            body = table | {"retention_period": f"{self.kept}h", "now": True}
            oldest = self.newest + 1800 - 3600 * self.kept
            return self.order(
                "retain", "PUT", "/api/v3/configure/table", body, oldest=oldest
            )
        if chance < 0.88 or not self.marks:
            time.sleep(1.5)
            self.marks.append(datetime.now(UTC).isoformat())
            self.client.add(
                "story", time.monotonic(), db=self.db, step="mark", status=200
            )
            time.sleep(1.5)
            return Reply(200, "", 0)
        mark, name = (
            self.pick.randrange(len(self.marks)),
            f"{self.db}_{time.monotonic_ns()}",
        )
        wish = {"db": self.db, "at": self.marks[mark], "as": name}
        reply = self.order("restore", "POST", "/api/v3/restore", wish)
        if reply.status == 200 and not reply.json().get("incomplete"):
            self.look(name, mark)
        return Reply(200, "", 0)

    def tell(self) -> None:
        self.write(300)
        rollup = {"db": self.db, "name": "daily", "every": "1d"}
        reply = self.order("rollup", "POST", "/api/v3/configure/rollup", rollup)
        for _ in range(80 if reply.status < 300 else 0):
            if (
                reply.status not in (200, 201, 204, 400, 404, 503)
                or not self.client.running()
            ):
                return
            self.look(self.db)
            time.sleep(self.pick.uniform(0, 1))
            reply = self.step()


def drive(client: Client, name: str) -> None:
    for n in itertools.count():
        if not client.running():
            return
        Teller(client, f"{name}_{n}").tell()


class Model:
    """Expired rows stay in it, since the rollup keeps their figures."""

    def __init__(self) -> None:
        self.rows: Rows = {}
        self.undo: list[Rows] = []
        self.marks: list[Rows] = []
        self.oldest = 0

    def apply(self, op: Op) -> None:
        match op["step"]:
            case "write":
                self.rows |= {(device, at): v for device, at, v in op["rows"]}
            case "delete":
                self.delete(op)
            case "undelete":
                self.rows = (self.undo.pop() if self.undo else {}) | self.rows
            case "retain":
                self.oldest = op["oldest"]
            case "mark":
                self.marks.append(copy.copy(self.rows))

    def delete(self, op: Op) -> None:
        def take(rows: Rows) -> Rows:
            hit = [
                key
                for key in rows
                if key[0] == op["device"] and op["first"] <= key[1] <= op["last"]
            ]
            return {key: rows.pop(key) for key in hit}

        taken = take(self.rows)
        if (op["answer"] or {}).get("undo_until"):
            self.undo.append(taken)
        else:
            for rows in self.undo + self.marks:
                take(rows)

    def answer(self, op: Op) -> set[tuple[Any, ...]]:
        rows = self.rows if op["mark"] is None else self.marks[op["mark"]]
        if op["step"] == "raw":
            return {
                (device, stamp(at), v)
                for (device, at), v in rows.items()
                if at >= self.oldest
            }
        days = defaultdict(list)
        for (device, at), v in rows.items():
            days[device, stamp(at - at % DAY)].append(v)
        return {(*key, len(vs), sum(vs), min(vs)) for key, vs in days.items()}


def check(ops: list[Op], verdict: Verdict) -> None:
    models, ended = defaultdict[str, Model](Model), set()
    for op in of(ops, "story"):
        if not saved(op) or op["db"] in ended:
            continue
        model = models[op["db"]]
        model.apply(op)
        if op["step"] == "undelete" and (op["answer"] or {}).get("incomplete"):
            ended.add(op["db"])
        if op["step"] in ("raw", "figures"):
            verdict.checked["answers in stories"] += 1
            want, got = model.answer(op), [tuple(row.values()) for row in op["answer"]]
            if sorted(want) != sorted(got):
                ended.add(op["db"])
                told = {key: it for key, it in op.items() if key != "answer"}
                odd = f"lacks {sorted(want - set(got))[:3]}, has {sorted(set(got) - want)[:3]}"
                verdict.fail("story is wrong", f"{told} {odd}")
