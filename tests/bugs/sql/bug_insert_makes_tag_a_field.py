"""`INSERT … SELECT` makes a tag or an asset's text a field if any table that it reads has a string field of that name, so rows overwrite each other.

Kind: loss
Promise: docs/use/sql.md: "A new column of text is a tag, unless it is a string field of a table that the query reads."
Takes: plain use
Shows: always
Trigger: the selected text shares its name with a string field that is not selected. The control gives that field another name.
Expected: the three rows that the statement counts.
Got: one. The new table has that column as a field for good.
Cause: crates/statements/src/series.rs:61 asks `Answer::kind_of` (crates/sql/src/answer.rs:130), which goes by the result's name and takes the first table that has it.
Siblings: a string field under an alias becomes a tag, so a statement that is run again after the field has changed leaves two rows.
"""

import json

import rig
from cluster import http
from finding import CONTROL, conclude
from rig import START

STATE, ID = ("mode", "ticket") if CONTROL else ("state", "id")
SELECTS = {
    "by_state": "SELECT t.time, a.state, sum(kw) AS kw FROM turbine t JOIN asset a USING (id) GROUP BY 1, 2",
    "priced": "SELECT t.time, t.id, kw * eur AS kw FROM turbine t JOIN price p ON t.time = p.time",
    "renamed": f"SELECT time, id, {STATE} AS {STATE if CONTROL else 'status'}, kw FROM turbine",
}

with rig.one_node() as cluster:

    def change(sql: str) -> None:
        status, body = http(f"{cluster.nodes[0].url}/api/v3/query_sql", cluster.token, json.dumps({"db": "d", "q": sql}).encode(), 60)
        assert status == 200, (sql, body)

    rig.write(cluster, [f'price eur=1,{ID}="auction 7" {START}'])
    change("CREATE TABLE asset (id TEXT PRIMARY KEY, state TEXT)")
    change("INSERT INTO asset VALUES ('WT1', 'Texas'), ('WT2', 'Iowa'), ('WT3', 'Ohio')")
    for state in ("Run", "Stop"):
        rig.write(cluster, [f'turbine,id=WT{n} kw={n}00,{STATE}="{state}" {START}' for n in (1, 2, 3)])
        for table, select in SELECTS.items():
            change(f"INSERT INTO {table} {select}")
    got = {table: rig.ask(cluster, f"SELECT count(*), sum(kw) FROM {table}") for table in SELECTS}
conclude(any(rows != [(3, 600)] for rows in got.values()), f"each table should have 3 rows with 600 kW: {got}")
