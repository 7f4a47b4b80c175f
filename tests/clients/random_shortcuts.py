"""Seeded questions of a `Fleet` whose answers a shortcut for large queries could change.

Each rests on one fact: that a group comes once, that a subquery's order holds, that a `WITH` query is one table, or that
rows which have spilled come back whole.
"""

import random
from collections.abc import Iterator
from typing import Any

from local_cluster import START_NS
from random_fleet import LINES_PER_WRITE
from random_plans import for_both

READINGS = 8


def refitted(duck: Any, meters: int, seed: int) -> Iterator[str]:
    """The lines of `u`. Some meters have two series, a few series no `id`, and one plant nearly all serial numbers.

    Unlike the fleet's values, those of `x` have sums that depend on their order.
    """
    meter, step = f"(n % {meters})", f"(n // {meters})"
    duck.execute(
        f"CREATE TABLE u AS SELECT CASE WHEN {meter} > 2 THEN 'd' || {meter} END AS id, "
        f"CASE WHEN {meter} <= 2 THEN 'test' || {meter} WHEN {meter} % 40 = 0 THEN 'f' || {step} // 4 ELSE 'f0' END AS firmware, "
        f"CASE WHEN {meter} % {meters // 8} = 5 THEN 'small' ELSE 'large' END AS plant, "
        f"make_timestamp({START_NS // 1000} + {step} * 3600000000) AS time, (hash(n, {seed}) >> 4)::BIGINT AS serial, "
        f"(hash(n, {seed} + 1) % 100)::BIGINT AS v, (hash(n, {seed} + 2) % 5000 / 10)::DOUBLE AS x FROM range({meters * READINGS}) r(n)"
    )
    lines = duck.execute(
        "SELECT concat('u,firmware=', firmware, ',id=' || id, ',plant=', plant, ' serial=', serial, 'i,v=', v, 'i,x=', x, ' ', epoch_ns(time)) FROM u"
    )
    while some := lines.fetchmany(LINES_PER_WRITE):
        yield "\n".join(line for (line,) in some)


class Shortcuts:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.pick = self.random.choice

    def questions(self) -> list[tuple[str, str]]:
        """For Windlass and for DuckDB."""
        return list(
            map(for_both, self.groups() + self.orders() + self.uses() + self.spills())
        )

    def groups(self) -> list[str]:
        least = self.random.randrange(90)
        return [
            f"SELECT id, count(*), max(v) FROM u WHERE v >= {least} GROUP BY id HAVING max(v) >= 0",
            "SELECT id, count(*), sum(v) FROM u GROUP BY id HAVING count(*) > 0",
            "SELECT count(*), sum(n) FROM u JOIN (SELECT id, count(*) AS n FROM u GROUP BY id) g ON u.id = g.id",
            "SELECT count(*), max(time) FROM (SELECT DISTINCT ON (id) id, time FROM u ORDER BY id, time DESC)",
            *(
                f"SELECT plant, count(DISTINCT serial) FROM u WHERE v < {most} GROUP BY plant"
                for most in range(40 + least % 5, 100, 5)
            ),
        ]

    def orders(self) -> list[str]:
        """DuckDB is told the order where it is used."""
        pick, questions = self.pick, []
        for _ in range(2):
            order = pick(["time", "time DESC", "v DESC, time", "-serial"])
            rows = f"(SELECT * FROM u WHERE id IS NOT NULL «ORDER BY {order}¦») r"
            within = f"«¦ORDER BY {order}»"
            keys = pick(["id", "id", "ROLLUP (plant), id"])
            questions += [
                f"SELECT id, first_value(serial {within}), last_value(serial {within}) FROM {rows} GROUP BY {keys}",
                f"SELECT id, string_agg(CAST(v AS TEXT), ' ' {within}) FROM {rows} GROUP BY id",
                f"SELECT id, array_to_string(array_agg(v {within}), ' ') FROM {rows} GROUP BY {keys}",
                f"SELECT DISTINCT ON (id) id, serial FROM {rows} «¦ORDER BY id, {order}»",
            ]
        for test in (
            f"id {pick(['', 'NOT'])} IN (SELECT id FROM m WHERE code = 1)",
            f"{pick(['', 'NOT'])} EXISTS (SELECT 1 FROM m WHERE m.id = r.id AND m.code = 2)",
            "v > (SELECT max(v) FROM m WHERE m.id = r.id)",
        ):
            order = pick(["serial", "v DESC, serial"])
            rows = f"(SELECT * FROM u «ORDER BY {order}¦») r WHERE {test}"
            questions += [
                f"SELECT id, v FROM {rows} «¦ORDER BY {order}» LIMIT {pick([5, 1_000_000])}",
                f"SELECT serial, row_number() OVER («¦ORDER BY {order}») FROM {rows}",
            ]
        return questions

    def uses(self) -> list[str]:
        """DuckDB may break ties and add floats otherwise, so only what follows from there being one table is compared."""
        pick = self.pick
        key = pick(["time", "v % 7", "date_bin(interval '2 hours', time)"])
        totals = f"WITH totals AS (SELECT {key} AS k, sum(greatest(x, 0)) AS drawn FROM u GROUP BY 1)"
        top = f"WITH top AS (SELECT serial FROM u WHERE greatest(x, v) > 1 ORDER BY floor(v / 20) DESC LIMIT {pick([10, 300])})"
        ranked = "WITH ranked AS (SELECT serial, time, row_number() OVER (PARTITION BY v ORDER BY plant) AS n FROM u)"
        means = "WITH means AS (SELECT id, time, avg(x) AS x FROM u GROUP BY 1, 2)"
        half = (
            "WITH half AS «¦MATERIALIZED» (SELECT serial FROM u WHERE random() < 0.5)"
        )
        one, other = (f"d{self.random.randrange(3, 99)}" for _ in range(2))
        return [
            f"{totals} SELECT k FROM totals WHERE drawn = (SELECT max(drawn) FROM totals)",
            f"{totals} SELECT count(*) FROM totals a JOIN totals b USING (k, drawn)",
            f"{top} SELECT count(*) FROM top a JOIN top b USING (serial)",
            f"{ranked} SELECT count(*) FROM ranked a JOIN ranked b USING (serial, n)",
            f"{means} SELECT a.time, a.x, b.x FROM means a JOIN means b USING (time) WHERE a.id = '{one}' AND b.id = '{other}'",
            f"{half} SELECT count(*) FROM (SELECT * FROM half EXCEPT SELECT * FROM half)",
        ]

    def spills(self) -> list[str]:
        return (
            self.distinct_values()
            + self.filled_gaps()
            + self.whole_windows()
            + self.ends()
        )

    def distinct_values(self) -> list[str]:
        pick, questions = self.pick, []
        distinct = [
            "count(DISTINCT id)",
            "count(DISTINCT firmware)",
            "count(DISTINCT serial % 50000)",
            "count(DISTINCT time)",
            "count(DISTINCT id) FILTER (WHERE v > 90)",
            "count(DISTINCT floor(x / 100) * (v % 3 - 1))",
            "CAST(sum(DISTINCT v) AS BIGINT)",
            "avg(DISTINCT x)",
        ]
        others = [
            "count(*)",
            "count(id)",
            "avg(x)",
            "max(id)",
            "min(v) FILTER (WHERE x > 499)",
            "stddev(x)",
            "median(x)",
        ]
        keys = [
            "",
            "",
            "plant",
            "id",
            "plant, firmware",
            "v % 5",
            "floor(x / 200) * (v % 3 - 1) + 0.0, plant",
            "ROLLUP (plant)",
        ]
        for key in keys:
            for tests in ("", pick(["WHERE v < 50", "WHERE x < 0"])):
                calls = self.random.sample(distinct, pick([1, 2, 3]))
                calls += self.random.sample(others, pick([0, 1, 2]))
                shown = [key.removeprefix("ROLLUP ")] * bool(key) + calls
                questions.append(
                    f"SELECT {', '.join(shown)} FROM u {tests} {key and 'GROUP BY ' + key}"
                )
        few = (
            "SELECT 'all', 0 UNION ALL SELECT 'serials', count(DISTINCT serial) FROM u"
        )
        return [
            *questions,
            few,
            f"{few} UNION ALL SELECT plant, count(DISTINCT v) FROM u GROUP BY plant",
        ]

    def filled_gaps(self) -> list[str]:
        """Only one meter has the first and the last bucket, so without bounds each pass must learn them from another."""
        rare, least = f"d{self.random.randrange(3, 99)}", self.random.randrange(20, 60)
        first, last = (
            f"make_timestamp({START_NS // 1000 + step * 3600_000_000})"
            for step in (0, READINGS - 1)
        )
        ends = " AND ".join(
            f"extract(epoch FROM time) <> {START_NS // 10**9 + step * 3600}"
            for step in (0, READINGS - 1)
        )
        rows = f"FROM u WHERE id = '{rare}' OR v >= {least} AND {ends}"
        return [
            f"«SELECT id, date_bin_gapfill(interval '1 hour', time) AS hour, count(*), {ours} {rows} GROUP BY 1, 2¦"
            f"WITH g AS (SELECT id, time AS hour, count(*) AS n, max(v) AS v {rows} GROUP BY 1, 2) "
            f"SELECT s.id, h.hour, coalesce(n, 0), {theirs} FROM (SELECT DISTINCT id FROM g) s "
            f"CROSS JOIN generate_series({first}, {last}, interval '1 hour') h(hour) "
            "LEFT JOIN g ON g.id IS NOT DISTINCT FROM s.id AND g.hour = h.hour»"
            for ours, theirs in [
                ("max(v)", "v"),
                (
                    "locf(max(v))",
                    "last_value(v IGNORE NULLS) OVER (PARTITION BY s.id ORDER BY h.hour)",
                ),
            ]
        ]

    def whole_windows(self) -> list[str]:
        calls = [
            "percent_rank() OVER (ORDER BY x)",
            "cume_dist() OVER (PARTITION BY v % 7 ORDER BY x DESC)",
            "x / sum(x) OVER ()",
            "count(*) FILTER (WHERE plant = 'small') OVER ()",
            "max(v) FILTER (WHERE x < 5) OVER (ORDER BY serial ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING)",
            "ntile(10) OVER (PARTITION BY upper(firmware) ORDER BY serial)",
        ]
        return [
            f"SELECT id, firmware, time, serial, {call} FROM u ORDER BY serial LIMIT 1000000"
            for call in calls
        ]

    def ends(self) -> list[str]:
        pick = self.pick
        tests = ["true", "true", f"v = {self.random.randrange(100)}", "x < 0"]
        return [
            f"SELECT id, firmware, plant, time, serial, v, x FROM u WHERE {test} AND time = (SELECT {end}(time) FROM u WHERE {test})"
            for test, end in zip(
                tests, ["max", "min", pick(["min", "max"]), "max"], strict=True
            )
        ]
