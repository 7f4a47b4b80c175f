"""`INSERT ... SELECT` makes a string field a tag for good if a NULL or a subquery is on its way, so a second run after a correction doubles the row.

Kind: wrong
Promise: Q50: "A new column of text is a tag, unless its values come from string fields alone and it is no key of a `GROUP BY`" (docs/use/sql.md)
Takes: plain use
Shows: 3 of 3
Trigger: The field is selected by `CASE ... ELSE NULL`, beside a NULL in a union, by a `LIMIT 1` subquery, or with an alias under `DISTINCT ON`. Its
    value is corrected, and the statement runs again. The control selects the bare field.
Cause: crates/sql/src/general/origins.rs:51 takes what names no column for other text, which a NULL and a subquery do not. Line 32 follows
    `DISTINCT ON` by the result's name and not by its expression.
Siblings: Such a statement is refused if a string has a line break. By the code, under `DISTINCT ON` a tag that is given a string field's name
    becomes a field, and rows then overwrite each other.
"""

from finding import CONTROL
from rig import START, one_node, report, save, sql

BARE = "SELECT time, id, kw, state AS note FROM turbine"
QUERIES = {
    "by_case": "SELECT time, id, kw, CASE WHEN kw > 0 THEN state ELSE NULL END AS note FROM turbine",
    "by_union": f"{BARE} UNION ALL SELECT time, id, kw, NULL FROM turbine WHERE kw < 0",
    "by_subquery": """SELECT time, id, kw,
        (SELECT state FROM turbine s WHERE s.id = t.id AND s.time <= t.time ORDER BY s.time DESC LIMIT 1) AS note FROM turbine t""",
    "by_distinct_on": "SELECT DISTINCT ON (id) time, id, kw, state AS note FROM turbine ORDER BY id, time DESC",
}

with one_node() as cluster:
    for state in ("runing", "running"):
        save(cluster, f'turbine,id=WT1 kw=100,state="{state}" {START}')
        for table, query in QUERIES.items():
            sql(cluster, f"INSERT INTO {table} {BARE if CONTROL else query}")
    sums = {table: sql(cluster, f"SELECT sum(kw) AS kw FROM {table}")[0]["kw"] for table in QUERIES}
report({table: "" if kw == 100 else f"{kw} kW for 100" for table, kw in sums.items()})
