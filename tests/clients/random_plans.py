"""Seeded queries of a `Fleet` that stack steps in any order, where `random_fleet` has one of each kind.

Every step gives the columns of a reading, so any can follow any other. None depends on the order of tied rows.
"""

import random
import re
from dataclasses import dataclass

from random_fleet import moment

COLUMNS = ("id", "site", "time", "kwh", "v", "code")
ALL = ", ".join(COLUMNS)
SIDES = ("INNER", "INNER", "LEFT", "RIGHT", "FULL")


@dataclass
class Rows:
    sql: str
    is_keyed: bool = False
    """No two rows have the same `id` and `time`, and neither is NULL."""
    is_long: bool = False
    """A device may have thousands of rows."""


def select(rest: str, of: str = "", **changed: str) -> str:
    items = (f"{changed.get(name, of + name)} AS {name}" for name in COLUMNS)
    return f"(SELECT {', '.join(items)} FROM {rest})"


class Plans:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.pick = self.random.choice

    def query(self) -> str:
        rows, pick = self.rows(self.pick([1, 1, 2, 2, 3])).sql, self.pick
        digest = "count(*), count(id), count(site), sum(v), sum(kwh), sum(code), min(time), max(id)"
        key = pick(["code", "site", "date_bin(interval '1 hour', time)", "id IS NULL"])
        order = ", ".join(
            f"{name} {pick(['ASC', 'DESC'])} NULLS {pick(['FIRST', 'LAST'])}"
            for name in self.random.sample(COLUMNS, len(COLUMNS))
        )
        return pick(
            [
                f"SELECT {digest} FROM {rows} r",
                f"SELECT {key}, {digest} FROM {rows} r GROUP BY 1",
                f"SELECT {key}, {digest} FROM {rows} r GROUP BY 1",
                f"SELECT code, site, {digest} FROM {rows} r GROUP BY ROLLUP (code, site)",
                f"SELECT {key}, median(v), count(DISTINCT {pick(['id', 'v', 'time'])}) FROM {rows} r GROUP BY 1",
                f"SELECT count(DISTINCT {pick(['id', 'site', 'v'])}) FROM {rows} r",
                f"SELECT {ALL} FROM {rows} r ORDER BY {order} LIMIT {pick([1, 30, 3000])} OFFSET {pick([0, 7])}",
                f"SELECT {ALL} FROM {rows} r WHERE v + code > {pick([97, 101])}",
            ]
        )

    def condition(self, depth: int = 1) -> str:
        pick, number = self.pick, self.random.randrange
        if depth and self.random.random() < 0.4:
            joint = pick(["AND", "OR", "AND NOT"])
            return f"({self.condition(depth - 1)} {joint} {self.condition(depth - 1)})"
        sign = pick(["<", ">=", "<>", ">"])
        return pick(
            [
                f"v {sign} {number(100)}",
                f"v * 2 + code {sign} {number(200)}",
                f"kwh {sign} {1000 + number(30)}",
                f"code {sign} {number(5)}",
                f"time {sign} '{moment(900 * number(8))}'",
                f"id {sign} 'd{number(60)}'",
                f"id {pick(['', 'NOT'])} LIKE 'd{number(1, 5)}%'",
                f"site {pick(['', 'NOT'])} IN ('s{number(6)}', 's{number(6)}')",
                f"{pick(['site', 'v', 'kwh'])} IS {pick(['', 'NOT'])} NULL",
            ]
        )

    def rows(self, depth: int) -> Rows:
        if depth == 0:
            table = self.pick(["m", "m", "lone", "t"])
            site = {"site": "CAST(NULL AS TEXT)"} if table == "lone" else {}
            rows = Rows(select(table, **site), True, table == "t")
            return self.filtered(rows) if self.random.random() < 0.3 else rows
        steps = [self.filtered, self.changed, self.combined, self.sifted, self.picked]
        steps += [self.windowed, self.grouped, self.joined, self.with_assets] * 2
        return self.pick(steps)(self.rows(depth - 1))

    def other(self) -> Rows:
        rows = self.rows(self.pick([0, 0, 1]))
        few = (
            f"id IN ('d{self.random.randrange(12)}', 'd{self.random.randrange(9000)}')"
        )
        if self.random.random() < 0.25:
            rows.sql = select(f"{rows.sql} r WHERE {few}")
        return rows

    def filtered(self, rows: Rows) -> Rows:
        sql = select(f"{rows.sql} r WHERE {self.condition()}")
        return Rows(sql, rows.is_keyed, rows.is_long)

    def changed(self, rows: Rows) -> Rows:
        name, value = self.pick(
            [
                ("id", "nullif(id, 'd7')"),
                ("id", "substr(id, 1, 5)"),
                ("id", "CASE WHEN code > 0 THEN id END"),
                ("site", "coalesce(site, 's1')"),
                ("site", "id"),
                ("time", "time + interval '30 minutes'"),
                ("time", "date_bin(interval '1 hour', time)"),
                ("v", "coalesce(v, 0) + code"),
            ]
        )
        sql = select(f"{rows.sql} r", **{name: value})
        return Rows(sql, rows.is_keyed and name in ("site", "v"), rows.is_long)

    def windowed(self, rows: Rows) -> Rows:
        pick = self.pick

        def call() -> str:
            by = f"PARTITION BY {pick(['id', 'id', 'id, code', 'site', 'time', 'site, id'])}"
            calls = [
                f"{pick(['sum', 'max', 'count'])}(v) OVER ({by} {pick(['', 'ORDER BY time'])})",
                f"{pick(['rank', 'dense_rank'])}() OVER ({by} ORDER BY v DESC NULLS LAST)",
            ]
            if rows.is_keyed:
                by += f" ORDER BY time {pick(['', 'DESC'])}, id"
                calls += [
                    f"{pick(['lag', 'lead'])}({pick(['v', 'v, 2', 'kwh, 1, 0.5'])}) OVER ({by})",
                    f"{pick(['row_number()', 'first_value(v)', 'lag(v)'])} OVER ({by})",
                    f"{pick(['sum', 'min'])}(v) OVER ({by} ROWS BETWEEN 2 PRECEDING AND {pick(['CURRENT ROW', '1 FOLLOWING'])})",
                ]
            return f"CAST({pick(calls)} AS DOUBLE)"

        calls = {name: call() for name in ("v", "kwh")[: pick([1, 1, 2])]}
        return Rows(select(f"{rows.sql} r", **calls), rows.is_keyed, rows.is_long)

    def grouped(self, rows: Rows) -> Rows:
        pick = self.pick
        hour = "date_bin(interval '1 hour', time)"
        keys = pick(
            [
                {"id": "id"},
                {"id": "id", "site": "site"},
                {"id": "id", "time": hour},
                {"id": "id", "code": "code"},
                {"site": "site", "time": "time"},
                {"time": hour},
            ]
        )
        calls = ["sum(v)", "max(v)", "min(kwh)", "median(v)", "sum(v * code)"]
        calls += ["count(DISTINCT v)", "sum(v) FILTER (WHERE code > 1)", "count(*)"]
        if rows.is_keyed and "id" in keys:
            calls += ["last_value(v ORDER BY time)", "first_value(kwh ORDER BY time)"]
        unkeyed = {
            "id": "CAST(NULL AS TEXT)",
            "site": "CAST(NULL AS TEXT)",
            "time": pick(["max(time)", f"TIMESTAMP '{moment(1800)}'"]),
            "code": pick(["max(code)", "count(v) % 5"]),
        }
        values = {name: f"CAST({pick(calls)} AS DOUBLE)" for name in ("v", "kwh")}
        items = unkeyed | values | keys
        by = ", ".join(str(COLUMNS.index(name) + 1) for name in keys)
        having = pick(["", "", "HAVING count(r.v) > 1"])
        sql = select(f"{rows.sql} r GROUP BY {by} {having}", **items)
        return Rows(sql, False, rows.is_long and "time" in keys)

    def joined(self, rows: Rows) -> Rows:
        pick, other = self.pick, self.other()
        if rows.is_keyed and other.is_keyed and self.random.random() < 0.2:
            sign = pick([">=", ">", "<="])
            on = f"«MATCH_CONDITION (a.time {sign} b.time) ON¦ON a.time {sign} b.time AND» a.id = b.id"
            both = f"{rows.sql} a ASOF «¦LEFT» JOIN {other.sql} b {on}"
            return Rows(select(both, "a.", kwh="b.v"), True, rows.is_long)
        on = pick(["a.id = b.id"] * 4 + ["(a.id IS NOT DISTINCT FROM b.id)"])
        if rows.is_long and other.is_long or self.random.random() < 0.5:
            on += pick(
                [" AND a.time = b.time", " AND a.time = b.time + interval '30 minutes'"]
            )
        on += pick(
            ["", "", " AND a.v > b.v", " AND a.code = b.code", " AND b.code > 1"]
        )
        sides = self.random.sample([f"{rows.sql} a", f"{other.sql} b"], 2)
        both = f"{f' {pick(SIDES)} JOIN '.join(sides)} ON {on}"
        id = pick(["a.id", "b.id", "coalesce(a.id, b.id)"])
        sql = select(both, "a.", id=id, time=pick(["a.time", "b.time"]), kwh="b.v")
        return Rows(sql, False, rows.is_long or other.is_long)

    def with_assets(self, rows: Rows) -> Rows:
        pick = self.pick
        assets = pick(
            [
                "asset",
                "asset",
                "(SELECT * FROM asset WHERE code > 1)",
                "(SELECT * FROM asset WHERE id LIKE 'd77%')",
                "(SELECT CASE WHEN code > 0 THEN id END AS id, supplier, code FROM asset)",
                "(SELECT substr(id, 1, 5) AS id, supplier, code FROM asset)",
                "(SELECT * FROM (VALUES ('d1', 'p', 1), ('d1', 'q', 2), (NULL, 'r', 3), ('x', 's', 4)) AS listed(id, supplier, code))",
            ]
        )
        on = pick(["a.id = b.id"] * 4 + ["(a.id IS NOT DISTINCT FROM b.id)"])
        on += pick(["", "", " AND a.code <> b.code", " AND a.v > 50"])
        sides = self.random.sample([f"{rows.sql} a", f"{assets} b"], 2)
        both = f"{f' {pick(SIDES)} JOIN '.join(sides)} ON {on}"
        id = pick(["a.id", "b.id", "coalesce(a.id, b.id)"])
        return Rows(select(both, "a.", id=id, site="b.supplier"), False, rows.is_long)

    def combined(self, rows: Rows) -> Rows:
        other = self.other()
        how = self.pick(["UNION ALL"] * 4 + ["UNION", "EXCEPT", "INTERSECT"])
        sql = f"({rows.sql} {how} {other.sql})"
        return Rows(sql, False, rows.is_long or other.is_long)

    def sifted(self, rows: Rows) -> Rows:
        pick = self.pick
        other, no = pick([self.other().sql] * 2 + ["asset"]), pick(["", "NOT"])
        test = pick(
            [
                f"id {no} IN (SELECT id FROM {other} b WHERE code > 2)",
                f"{no} EXISTS (SELECT 1 FROM {other} b WHERE b.id = a.id AND b.code = a.code)",
                f"code >= (SELECT max(code) FROM {other} b WHERE b.id = a.id)",
                f"code < (SELECT count(*) FROM {other} b WHERE b.id = a.id)",
                f"code < (SELECT max(code) FROM {other} b)",
            ]
        )
        test += pick(["", "", " OR v > 90"])
        return Rows(select(f"{rows.sql} a WHERE {test}"), rows.is_keyed, rows.is_long)

    def picked(self, rows: Rows) -> Rows:
        pick = self.pick
        if not rows.is_keyed:
            return Rows(
                f"(SELECT DISTINCT {ALL} FROM {rows.sql} r)", False, rows.is_long
            )
        order = pick(["time DESC", "time", "v DESC NULLS LAST, time"])
        ranked = f"(SELECT *, row_number() OVER (PARTITION BY id ORDER BY {order}) AS n FROM {rows.sql} r)"
        forms = [
            f"(SELECT DISTINCT ON (id) {ALL} FROM {rows.sql} r ORDER BY id, {order})",
            select(f"{ranked} r WHERE n {pick(['= 1', '<= 2'])}"),
            f"(SELECT {ALL} FROM {rows.sql} r ORDER BY {order}, id LIMIT {pick([100, 12_000])})",
        ]
        return Rows(pick(forms), True, rows.is_long)


def for_both(sql: str) -> tuple[str, str]:
    """For Windlass and for DuckDB, which differ in what stands «before¦after»."""
    ours, theirs = (re.sub("«(.*?)¦(.*?)»", side, sql) for side in (r"\1", r"\2"))
    theirs = re.sub(r"(first|last)_value(\(\w+ ORDER BY)", r"\1\2", theirs)
    return ours, theirs.replace("date_bin", "time_bucket")
