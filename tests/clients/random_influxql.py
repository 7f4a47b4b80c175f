"""Seeded data and InfluxQL, for comparison with InfluxDB 1.6.

It keeps clear of what InfluxDB leaves to chance, such as the order of rows that share a time, and of the
differences that docs/reference/influxql.md lists.
"""

import random

# 2025-10-25T12:00:00Z. Within a day of it, clocks go back in Oslo and on the Azores.
START_S = 1_761_393_600
SPAN_S = 86_400
SERIES = [
    "id=WT1,site=north",
    "id=WT2,site=north",
    "id=WT10,site=south",
    "id=a.b,site=south,wired=yes",
    "id=spare",
]
NUMBERS = ["kw", "kw", "rpm", "n"]
AGGREGATES = ["count", "sum", "mean", "median", "spread", "stddev"]
SELECTORS = ["first", "last", "min", "max"]
TAG_TESTS = [
    "id = 'WT1'",
    "\"id\"::tag != 'WT2'",
    "site = 'north'",
    "site = ''",
    "site <> ''",
    "id =~ /^(WT1|a\\.b)$/",
    "id !~ /^WT2$/",
    "id =~ /^\\w{2}\\d$/",
    "site =~ /.*/",
    "site !~ /th$/",
    "wired =~ /^$|y/",
    "absent = ''",
    "absent = 'x'",
]
FIELD_TESTS = [
    "kw > 100",
    "250.5 >= kw",
    "n < 2.5",
    "n != 3",
    "rpm >= 5 * 2",
    "kw - rpm > 50",
    "abs(kw) < 120",
    "floor(rpm) = 7",
    "pow(n, 2) > 20",
    "n % 2 = 0",
    "n / 2 = 1",
    "n & 4 = 4",
    "state = 'run'",
    "state != 'run'",
    "state =~ /^s/",
    "state !~ /^s/",
    "state = want",
    "state != want",
    "ok = true",
    "ok != true",
    "kw = 'run'",
    "state = 5",
    "'All' = 'All'",
    "1 > 2",
    "'north' = site",
    "absent > 1",
]


def lines(seed: int) -> list[str]:
    """No two rows share a time, and no two floats are equal."""
    rng = random.Random(seed)
    rows = []
    for number, second in enumerate(rng.sample(range(0, SPAN_S, 60), 160)):
        fields = {
            "kw": f"{rng.randrange(-50, 450) + number / 256}",
            "rpm": f"{rng.randrange(1, 20) + number / 256}",
            "n": f"{rng.randrange(1, 9)}i",
            "state": f'"{rng.choice(["run", "run", "run", "stop", "slow"])}"',
            "want": f'"{rng.choice(["run", "stop"])}"',
            "ok": rng.choice(["true", "false"]),
        }
        table = "turbine" if number % 5 else "mast"
        kept = [name for name in fields if rng.random() < 0.8] or ["kw"]
        kept = [name for name in kept if table == "turbine" or name != "n"] or ["kw"]
        values = ",".join(f"{name}={fields[name]}" for name in kept)
        rows.append(
            f"{table},{rng.choice(SERIES)} {values} {START_S + second}{'0' * 9}"
        )
    return rows


class Generator:
    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)

    def pick(self, *choices: str) -> str:
        return self.rng.choice(choices)

    def maybe(self, chance: float, text: str) -> str:
        return text if self.rng.random() < chance else ""

    def statement(self) -> str:
        kinds = [self.plain, self.aggregate, self.buckets, self.buckets]
        kinds += [self.transform, self.selector, self.subquery, self.show]
        return self.rng.choice(kinds)()

    def test(self, tests: list[str], depth: int = 0) -> str:
        if depth > 1 or self.rng.random() < 0.6:
            return self.pick(*tests)
        left, right = self.test(tests, depth + 1), self.test(tests, depth + 1)
        return f"({left} {self.pick('AND', 'OR')} {right})"

    def during(self) -> str:
        first = START_S + self.rng.choice([0, 3600, 7 * 3600 + 500, 11 * 3600])
        last = first + self.rng.choice([4 * 3600, 9 * 3600 + 70, 13 * 3600])
        return f"time >= {first}s AND time {self.pick('<', '<=')} {last * 1000}ms"

    def where(self, timed: float = 0.5) -> str:
        test = self.maybe(0.6, self.test(TAG_TESTS + FIELD_TESTS))
        terms = [term for term in (test, self.maybe(timed, self.during())) if term]
        return f" WHERE {' AND '.join(terms)}" if terms else ""

    def source(self) -> str:
        return " FROM " + self.pick(
            *["turbine"] * 4, "turbine, mast", "/t/", "autogen.mast"
        )

    def tags(self) -> str:
        return self.pick("", "", "id", "site", "site, id", "*", "/^s/", "absent")

    def group_by(self, *keys: str) -> str:
        keys = tuple(key for key in keys if key)
        return f" GROUP BY {', '.join(keys)}" if keys else ""

    def window(self, reverse: float = 0.25) -> str:
        limit = f" LIMIT {self.rng.randrange(3, 9)}{self.maybe(0.4, ' OFFSET 2')}"
        return self.maybe(reverse, " ORDER BY time DESC") + self.maybe(0.3, limit)

    def arithmetic(self, value: str) -> str:
        forms = [
            "{} * 2",
            "{} / 8",
            "100 - {}",
            "-{}",
            "{} % 3",
            "sqrt({})",
            "round({})",
            "{} AS x",
        ]
        return self.pick(*["{}"] * 8, *forms).format(value)

    def call(self) -> str:
        field = self.pick(*NUMBERS)
        others = [
            f"percentile({self.pick('kw', 'rpm')}, {self.pick('50', '90.5')})",
            "count(distinct(n))",
        ]
        plain = f"{self.pick(*AGGREGATES, *SELECTORS)}({field})"
        return self.pick(*[plain] * 6, *others)

    def calls(self) -> str:
        many = [
            "mean(*)",
            "last(/^[knr]/)",
            "count(*)",
            "max(/^(kw|rpm)$/) AS top",
            "first(state)",
        ]
        few = [self.arithmetic(self.call()) for _ in range(self.rng.randrange(1, 3))]
        return self.pick(
            *[", ".join(few)] * 6, f"{self.call()} + {self.call()}", self.pick(*many)
        )

    def plain(self) -> str:
        one = self.arithmetic(self.pick(*NUMBERS))
        fields = self.pick(
            "*",
            "*::field",
            "/^[kn]/",
            "kw, id, state",
            f"{one}, ok",
            "kw + n, rpm",
            "kw::integer",
            "n | 1, n::float",
        )
        fill = self.maybe(0.15, " fill(previous)")
        if self.rng.random() < 0.1:
            fields, fill = "kw + n, rpm", " fill(0)"
        return f"SELECT {fields}{self.source()}{self.where()}{self.group_by(self.tags())}{fill}{self.window()}"

    def aggregate(self) -> str:
        fields = self.pick(*[self.calls()] * 6, "distinct(state)", "distinct(n) * 2")
        reverse = 0 if fields.startswith("distinct") else 0.2
        tail = f"{self.group_by(self.tags())}{self.maybe(0.2, ' fill(0)')}{self.window(reverse)}"
        return f"SELECT {fields}{self.source()}{self.where()}{tail}"

    def time(self) -> str:
        return self.pick(
            "time(20m)",
            "time(1h)",
            "time(2h)",
            "time(3h, 1h)",
            "time(1d)",
            "time(1h, -15m)",
        )

    def fill(self) -> str:
        return self.pick(
            "",
            " fill(null)",
            " fill(none)",
            " fill(0)",
            " fill(-7)",
            " fill(previous)",
            " fill(linear)",
        )

    def buckets(self) -> str:
        if self.rng.random() < 0.1:
            # Of several series, InfluxDB gives the last buckets apart, and in any order.
            time = self.maybe(0.7, self.time())
            return f"SELECT integral(kw, 1h) FROM turbine{self.where(1)}{self.group_by(time)}"
        if self.rng.random() < 0.03:
            return f"SELECT mode(state){self.source()}"
        head = f"SELECT {self.calls()}{self.source()}{self.where(1)}"
        if self.rng.random() < 0.2:
            time = self.pick("time(1h)", "time(6h)", "time(1d)")
            zone = self.pick("Europe/Oslo", "Asia/Kathmandu", "America/New_York")
            return f"{head}{self.group_by(time, self.tags())}{self.fill()} tz('{zone}')"
        return f"{head}{self.group_by(self.time(), self.tags())}{self.fill()}{self.window()}"

    def transform(self) -> str:
        forms = [
            "derivative({})",
            "derivative({}, 1m)",
            "non_negative_derivative({}, 1s)",
            "difference({})",
        ]
        forms += [
            "non_negative_difference({})",
            "moving_average({}, 3)",
            "cumulative_sum({})",
            "elapsed({}, 1m)",
        ]
        form = self.pick(*forms)
        if self.rng.random() < 0.35:
            field = self.arithmetic(form.format(self.pick(*NUMBERS)))
            return f"SELECT {field}{self.source()}{self.where()}{self.group_by(self.tags())}{self.window()}"
        inner = (
            f"{self.pick('mean', 'max', 'last', 'count', 'sum')}({self.pick(*NUMBERS)})"
        )
        nested = [
            f"cumulative_sum({form.format(inner)})",
            form.format("max(/^(kw|rpm)$/)"),
        ]
        fields = self.pick(*[form.format(inner)] * 5, *nested) + self.maybe(
            0.3, f", {self.call()}"
        )
        tail = f"{self.group_by(self.time(), self.tags())}{self.fill()}{self.window()}"
        return f"SELECT {fields}{self.source()}{self.where(1)}{tail}"

    def selector(self) -> str:
        rank = self.pick("top", "bottom")
        ranked = [f"{rank}(kw, 3)", f"{rank}(kw, id, 2)", f"{rank}(rpm, 2), id, state"]
        beside = self.pick("id", "state", "site, n", "kw * 2")
        fields = self.pick(
            *ranked,
            *[f"{self.pick(*SELECTORS)}({self.pick('kw', 'rpm')}), {beside}"] * 4,
            "percentile(kw, 75), id",
        )
        time = self.maybe(0.4, self.time())
        return f"SELECT {fields}{self.source()}{self.where(1 if time else 0.5)}{self.group_by(time, self.tags())}"

    def subquery(self) -> str:
        """The ranges are whole buckets, since InfluxDB loses the rows of one that starts before the range."""
        during = f"time >= {START_S}s AND time < {START_S + 12 * 3600}s"
        source = f"{self.source()}{self.where(0)}"
        reduce = self.pick("mean", "max", "last", "sum", "count")
        inner = self.pick(
            f"SELECT {reduce}(kw) AS v{source} GROUP BY time(1h), id",
            f"SELECT {reduce}(kw) AS v{source} GROUP BY id",
            f"SELECT kw - rpm AS v{source} GROUP BY id",
            f"SELECT kw AS v, id{source}",
            f"SELECT non_negative_difference(last(kw)) AS v{source} GROUP BY time(1h), id",
            f"SELECT max(w) AS v FROM (SELECT kw * 2 AS w{source}) GROUP BY time(1h), id",
        )
        if self.rng.random() < 0.2:
            # With its tags left out outside, InfluxDB would reduce a filled subquery in pieces.
            inner = f"SELECT {reduce}(kw) AS v{source} GROUP BY time(1h){self.fill()}"
        test = self.maybe(0.3, self.pick(" AND v > 100", " AND id =~ /WT/"))
        if self.rng.random() < 0.25:
            return f"SELECT v * 2 FROM ({inner}) WHERE {during}{test} GROUP BY id"
        outer = self.pick(
            "sum(v)", "mean(v) / 2", "count(v), min(v)", "spread(v)", "median(v)"
        )
        keys = self.group_by(self.maybe(0.5, "time(2h)"), self.maybe(0.3, "id"))
        return f"SELECT {outer} FROM ({inner}) WHERE {during}{test}{keys}"

    def show(self) -> str:
        source = self.pick("", " FROM turbine", " FROM /t/")
        where = self.maybe(0.6, f" WHERE {self.test(TAG_TESTS)}")
        key = self.pick("= id", "IN (id, site)", "=~ /^[sw]/", "!= id")
        return self.pick(
            f"SHOW TAG VALUES{source} WITH KEY {key}{where}{self.maybe(0.3, ' LIMIT 2 OFFSET 1')}",
            f"SHOW TAG VALUES EXACT CARDINALITY{source} WITH KEY = id",
            f"SHOW TAG KEYS{source}{where}",
            f"SHOW FIELD KEYS{source}",
            f"SHOW SERIES{source}{where}",
            f"SHOW SERIES EXACT CARDINALITY{source}{where}",
            f"SHOW MEASUREMENTS{self.maybe(0.4, ' WITH MEASUREMENT =~ /^m/')}{self.maybe(0.3, ' LIMIT 1')}",
            self.pick(
                "SHOW SERIES CARDINALITY",
                "SHOW MEASUREMENT EXACT CARDINALITY",
                "SHOW FIELD KEY CARDINALITY",
            ),
        )
