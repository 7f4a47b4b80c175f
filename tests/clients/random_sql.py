"""Seeded random writes, and queries written once for Windlass and once for DuckDB."""

from __future__ import annotations

import random
import re
from datetime import UTC, datetime

from local_cluster import START_NS
from random_forms import FORMS

Value = float | int | bool | str
# A row's device, site, phase and time.
Key = tuple[str, str | None, str | None, int]

SECOND = 10**9
STEP_S = 20
STEPS = 400
DEVICES = 40
FIELDS = {
    "kw": "DOUBLE",
    "noise": "DOUBLE",
    "wild": "DOUBLE",
    "n": "BIGINT",
    "u": "UBIGINT",
    "ok": "BOOLEAN",
    "note": "VARCHAR",
}
EXTREMES = [0.0, -0.0, 5e-324, 1e-300, 4294967295.0, 3.4e38, 1e300]
TAGS = ["id", "site", "phase"]
# Where the two dialects differ, a fragment is written «Windlass¦DuckDB».
DIALECTS = re.compile("«(.*?)¦(.*?)»")
KEYS = [
    *TAGS,
    "ok",
    "upper(site)",
    "date_trunc('hour', time)",
    "date_part('minute', time)",
    "«date_bin¦time_bucket»(interval '10 minutes', time, timestamp '1970-01-01 00:00:00')",
    "«date_bin¦time_bucket»(interval '77 seconds', time, timestamp '2025-03-01 00:30:05')",
]
AGGREGATES = [
    "count(*)",
    "count(DISTINCT id)",
    "min(time)",
    "max(time)",
    *(f"{f}({c})" for f in ("sum", "avg") for c in ("kw", "noise", "n", "u")),
    "avg(kw * 1.8)",
    "sum(noise / 1000)",
    "sum(-3 * kw)",
    "sum(kw * noise)",
    "max(abs(kw - n) / (u + 1.5))",
    "stddev(kw)",
    "var_pop(n)",
    "covar_pop(kw, n * 0.5)",
    *(f"{f}({c})" for f in ("count", "min", "max") for c in [*FIELDS, "site"]),
    *(
        f"«selector_last({c}, time)['time']¦max(time) FILTER ({c} IS NOT NULL)»"
        for c in FIELDS
    ),
    "«selector_first(kw, time)['value']¦first(kw ORDER BY time, kw DESC) FILTER (kw IS NOT NULL)»",
    "«selector_last(note, time)['value']¦last(note ORDER BY time, note) FILTER (note IS NOT NULL)»",
    "«selector_max(n, time)['time']¦first(time ORDER BY n DESC, time) FILTER (n IS NOT NULL)»",
]


def line_value(name: str, value: Value) -> str:
    suffix = {"n": "i", "u": "u"}.get(name, "")
    return f'"{value}"' if isinstance(value, str) else f"{value}{suffix}"


class Generator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        # What the table must hold: the last value written for each row and field.
        self.rows: dict[Key, dict[str, Value]] = {}

    def lines(self, count: int, phases: bool) -> str:
        return "\n".join(self.line(phases) for _ in range(count))

    def line(self, phases: bool) -> str:
        r = self.random
        device = int(DEVICES * r.random() ** 2)
        # A few points are weeks late, and so land in other segments.
        seconds = r.randrange(STEPS) * STEP_S - (
            r.randrange(30) * 86400 if r.random() < 0.03 else 0
        )
        phase = r.choice([None, "L1", "L2"]) if phases and device % 4 == 0 else None
        key = (
            f"d{device:02}",
            [None, "north", "south"][device % 3],
            phase,
            START_NS + seconds * SECOND,
        )
        values: dict[str, Value] = {
            "kw": round(r.gauss(device, 20), r.choice([0, 1, 2])) + 0.0,
            "noise": r.random() * 10.0 ** r.randrange(-3, 6),
            "wild": r.choice(EXTREMES) if r.random() < 0.2 else r.random(),
            "n": r.randrange(-50, 50),
            "u": r.randrange(10 ** r.randrange(1, 12)),
            "ok": r.random() < 0.5,
            "note": r.choice(["", "idle", "run", "trip", "Ö"]),
        }
        written = dict(r.sample(sorted(values.items()), r.randint(1, len(values))))
        self.rows.setdefault(key, {}).update(written)
        tags = [
            f",{name}={value}" for name, value in zip(TAGS, key, strict=False) if value
        ]
        fields = ",".join(
            f"{name}={line_value(name, value)}" for name, value in written.items()
        )
        return f"t{''.join(r.sample(tags, len(tags)))} {fields} {key[3]}"

    def delete(self, tag: str, value: str) -> dict[str, object]:
        """Deletes rows with this tag in some range of time, and returns the request."""
        first = self.random.randrange(STEPS // 2)
        steps = (first, first + self.random.randrange(1, STEPS))
        start, stop = (START_NS + step * STEP_S * SECOND for step in steps)
        for key in list(self.rows):
            if key[TAGS.index(tag)] == value and start <= key[3] < stop:
                del self.rows[key]
        ends = [
            datetime.fromtimestamp(end // SECOND, UTC).isoformat()
            for end in (start, stop)
        ]
        return {"table": "t", "start": ends[0], "stop": ends[1], "tags": {tag: value}}

    def drop(self, field: str) -> None:
        for values in self.rows.values():
            values.pop(field, None)
        self.rows = {key: values for key, values in self.rows.items() if values}

    def device(self) -> str:
        return f"'d{int((DEVICES + 1) * self.random.random() ** 2):02}'"

    def time(self) -> str:
        seconds = START_NS // SECOND + self.random.randrange(-20, STEPS + 20) * STEP_S
        return f"'{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%S}'"

    def condition(self, depth: int) -> str:
        r = self.random
        op = r.choice(["<", "<=", ">", ">=", "=", "<>"])
        if depth > 0 and r.random() < 0.6:
            form = r.choice(["{} AND {}", "{} AND {}", "({} OR {})", "NOT ({} AND {})"])
            return form.format(self.condition(depth - 1), self.condition(depth - 1))
        return r.choice(
            [
                f"id = {self.device()}",
                f"id = {self.device()}",
                f"id {op} {self.device()}",
                f"id {r.choice(['IN', 'NOT IN'])} ({', '.join(self.device() for _ in range(4))})",
                f"id LIKE '{r.choice(['d1%', '%3'])}'",
                f"site {op} 'north'",
                f"phase {op} 'L1'",
                f"{r.choice([*FIELDS, *TAGS])} IS {r.choice(['', 'NOT '])}NULL",
                f"time {op} {self.time()}",
                f"time {op} {self.time()}",
                f"time BETWEEN {self.time()} AND {self.time()}",
                f"{r.choice(['kw', 'noise', 'n', 'u'])} {op} {r.randrange(-60, 90)}",
                f"{r.choice(['kw', 'n'])} {op} {r.randrange(-600, 900) / 10}",
                f"note {op} 'run'",
                "ok",
                "kw > n",
                f"floor(kw) * 2 {op} n + noise",
            ]
        )

    def order(self, keys: list[str]) -> str:
        r = self.random
        ways = [
            f"{key} {r.choice(['ASC', 'DESC'])} NULLS {r.choice(['FIRST', 'LAST'])}"
            for key in keys
        ]
        limit = r.choice(["", " LIMIT 1", " LIMIT 10", " LIMIT 50 OFFSET 7"])
        return f" ORDER BY {', '.join(ways)}{limit}" if keys else ""

    def query(self) -> tuple[str, str]:
        """A query whose rows have only one correct order."""
        r = self.random
        source = "t" if r.random() < 0.15 else f"t WHERE {self.condition(2)}"
        columns = r.sample([*FIELDS, *TAGS, "time"], r.randint(1, 4))
        kind = r.random()
        if r.random() < 0.4:
            sql = r.choice(FORMS)(r, f"SELECT * FROM {source}")
        elif kind < 0.15:
            key = r.choice([*FIELDS, "time", "time"])
            sql = f"SELECT {key} FROM {source}{self.order([key])}"
        elif kind < 0.4:
            keys = list(dict.fromkeys([r.choice([*columns, "time"]), "time", *TAGS]))
            sql = f"SELECT {', '.join(columns)} FROM {source}{self.order(keys)}"
        elif kind < 0.5:
            key, way = r.choice(TAGS), r.choice(["ASC", "DESC"])
            ties = ", ".join(tag for tag in TAGS if tag != key)
            sql = f"SELECT DISTINCT ON ({key}) {', '.join(columns)} FROM {source} ORDER BY {key}, time {way}, {ties}"
        else:
            keys, values = (
                r.sample(KEYS, r.randint(0, 2)),
                r.sample(AGGREGATES, r.randint(1, 4)),
            )
            numbers = [str(n + 1) for n in range(len(keys))]
            select = ", ".join(
                f"{item} AS c{n}" for n, item in enumerate(keys + values)
            )
            group = f" GROUP BY {', '.join(numbers)}" if keys else ""
            sql = f"SELECT {select} FROM {source}{group}{self.order(numbers)}"
        return DIALECTS.sub(r"\1", sql), DIALECTS.sub(r"\2", sql)
