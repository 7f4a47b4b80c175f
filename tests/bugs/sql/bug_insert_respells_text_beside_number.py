"""`INSERT … VALUES` gives the cells of a column one type before it casts them to the table's, so a key or tag is respelled and a number is rounded.

Kind: loss
Promise: docs/use/sql.md: "Values are cast to the types that the table has, if nothing is cut off."
Takes: plain use
Shows: always
Trigger: one row has a text or an integer where another has a number with a fraction, or a text where another has a number. The control sends each row by itself.
Expected: the keys 008, 9, 10 and 10.5; the tags 007, 7 and 1.5; the counter 9007199254740993.
Got: 8.0, 9.0, 10.0 and 10.5; 7.0 and 1.5, so one row is lost; a refusal.
Cause: crates/statements/src/insert.rs:61-68 casts only the cells of decimal columns, and series.rs:139 none. A table without time escapes if every cell is a plain literal.
"""

import json

import rig
from cluster import http
from finding import CONTROL, conclude
from rig import START

# The columns, the rows, and what must then be read.
CASES = {
    "asset": ("id, seen", ["'008', now()", "9, now()", "10, now()", "10.5, now()"], "id", ["008", "10", "10.5", "9"]),
    "meter": ("time, id, kwh", ["'2025-03-02', '007', 1", "'2025-03-02', 7, 2", "'2025-03-02', 1.5, 3"], "id", ["007", "1.5", "7", "a"]),
    "pulse": ("time, n", ["'2025-03-02', 9007199254740993", "'2025-03-03', 2.0"], "n", [1, 2, 9007199254740993]),
}

with rig.one_node() as cluster:

    def change(sql: str) -> None:
        print(sql, http(f"{cluster.nodes[0].url}/api/v3/query_sql", cluster.token, json.dumps({"db": "d", "q": sql}).encode(), 60))

    rig.write(cluster, [f"meter,id=a kwh=1 {START}", f"pulse n=1i {START}"])
    change("CREATE TABLE asset (id TEXT PRIMARY KEY, seen TIMESTAMP)")
    wrong = {}
    for table, (columns, rows, column, wanted) in CASES.items():
        for values in rows if CONTROL else ["), (".join(rows)]:
            change(f"INSERT INTO {table} ({columns}) VALUES ({values})")
        got = [row[column] for row in cluster.query("d", f"SELECT {column} FROM {table} ORDER BY 1")[1]]
        wrong |= {table: got} if got != wanted else {}
conclude(bool(wrong), f"tables with other values than were inserted: {wrong}")
