"""Random statements on tables without time and views, in the SQL that Windlass and SQLite share."""

import random

TABLES = {
    "a": "id BIGINT NOT NULL, site TEXT NOT NULL, n BIGINT, x DOUBLE, note TEXT, PRIMARY KEY (id)",
    "b": "id BIGINT NOT NULL, site TEXT NOT NULL, n BIGINT NOT NULL, x DOUBLE, note TEXT, PRIMARY KEY (site, id)",
}
KEYS = {"a": "id", "b": "site, id"}
COLUMNS = ["id", "site", "n", "x", "note"]
VIEWS = ["v0", "v1", "v2"]
TEXTS = ["''", "'a'", "'a b'", "'ab'", "'it''s'", "'é'", "'Z'", "'\\'"]


class Statements:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)

    def pick(self, *choices: str) -> str:
        return self.random.choice(choices)

    def literal(self, column: str) -> str:
        if self.random.random() < (0.2 if column in ("x", "note") else 0.01):
            return "NULL"
        if column in ("site", "note"):
            return self.pick(*TEXTS)
        number = self.random.randint(-200, 200)
        return str(number / 4 if column == "x" else number)

    def condition(self, depth: int = 0) -> str:
        column, table = self.pick("id", "site", *COLUMNS), self.pick(*TABLES)
        one, two, three = (self.literal(column) for _ in range(3))
        if depth < 2 and self.random.random() < 0.4:
            sign = self.pick("AND", "OR", "AND NOT")
            return f"({self.condition(depth + 1)} {sign} {self.condition(depth + 1)})"
        sign = self.pick("=", "<", "<=", ">", ">=", "<>")
        return self.pick(
            f"({column} {sign} {one})",
            f"({one} {sign} {column})",
            f"({column} IN ({one}, {two}, {three}, {self.literal(column)}))",
            f"({column} BETWEEN {one} AND {two})",
            f"({column} IS NULL)",
            f"(id % 7 = {self.random.randint(-3, 3)})",
            f"(n > (SELECT avg(n) FROM {table}))",
        )

    def where(self) -> str:
        other = f"SELECT id FROM {self.pick(*TABLES, *VIEWS)} WHERE {self.condition()}"
        return self.pick(
            self.condition(),
            self.condition(),
            f"{self.condition()} AND id IN ({other})",
            f"{self.condition()} AND id NOT IN ({other})",
        )

    def insert(self, table: str) -> str:
        columns = COLUMNS[:3] + self.random.sample(
            COLUMNS[3:], self.random.randint(0, 2)
        )
        self.random.shuffle(columns)
        rows = [
            [self.literal(column) for column in columns]
            for _ in range(self.random.choice([1, 2, 20]))
        ]
        if self.random.random() < 0.3:
            rows[0][columns.index("n")] += " + 1"
        values = ", ".join(f"({', '.join(row)})" for row in rows)
        updated = self.pick("n", "x", "note")
        conflict = self.pick(
            "",
            "ON CONFLICT DO NOTHING",
            f"ON CONFLICT ({KEYS[table]}) DO UPDATE SET {updated} = excluded.{updated}",
        )
        source = self.pick(*TABLES, *VIEWS)
        return self.pick(
            f"INSERT INTO {table} ({', '.join(columns)}) VALUES {values} {conflict}",
            f"INSERT OR REPLACE INTO {table} ({', '.join(columns)}) VALUES {values}",
            f"INSERT INTO {table} SELECT (id + 37) % 300, site, n, x, note FROM {source} "
            f"WHERE {self.where()} ORDER BY 1, 2, 3 NULLS LAST, 4 NULLS LAST, 5 NULLS LAST {conflict}",
        )

    def change(self) -> str:
        table = self.pick(*TABLES)
        assignments = self.pick(
            "n = n + 1",
            "n = id, x = n",
            "x = x / 2, note = substr(note || site, 1, 9)",
            "note = CASE WHEN n > 0 THEN NULL ELSE site END",
            f"n = {self.literal('n')}, x = {self.literal('x')}",
            f"site = {self.literal('site')}",
            f"id = {self.literal('id')}",
        )
        view = self.random.randrange(len(VIEWS))
        return self.pick(
            *(self.insert(table) for _ in range(4)),
            f"UPDATE {table} SET {assignments} WHERE {self.where()}",
            f"UPDATE {table} SET {assignments} WHERE {self.where()}",
            "UPDATE b SET x = a.x, note = a.site FROM a WHERE a.id = b.id",
            f"DELETE FROM {table} WHERE {self.where()} AND id % 2 = {self.pick('0', '1', '-1')}",
            f"CREATE OR REPLACE VIEW {VIEWS[view]} AS SELECT {self.pick('*', 'id, site, n - 1 AS n, x, note')} "
            f"FROM {self.pick(*TABLES, *VIEWS[:view])} WHERE {self.condition()}",
        )

    def query(self) -> str:
        return f"SELECT * FROM {self.pick(*TABLES, *VIEWS)} WHERE {self.where()}"
