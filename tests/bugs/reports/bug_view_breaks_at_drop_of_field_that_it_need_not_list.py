"""A view gets 400 after the drop of a field on whose place it does not rely. 0.8.0 answers it rightly.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: plain use
Trigger: other columns come before those of the time series, and the field is dropped. The control drops none.
Cause: crates/sql/src/general/ties.rs listed as many columns of each time series as the view has names, wherever those stand.
"""

from finding import CONTROL
from rig import DB, one_node, report, save, send, sql

QUERIES = [
    "SELECT * FROM u JOIN t ON t.id = u.name",
    "SELECT * FROM u JOIN (SELECT id AS name, * FROM t) x USING (name)",
    "SELECT u.*, t.* FROM t JOIN u ON t.id = u.name",
    "SELECT id AS name, 'north' AS site, * FROM t",
    "SELECT * FROM s JOIN t USING (time)",
]
with one_node() as cluster:
    save(cluster, "t,id=a kw=5,wind=9 1", "s,name=a,site=north,tag=a w=1 1")
    sql(cluster, "CREATE TABLE u (name TEXT PRIMARY KEY, site TEXT)")
    sql(cluster, "INSERT INTO u VALUES ('a', 'north')")
    for number, query in enumerate(QUERIES):
        sql(cluster, f"CREATE VIEW v{number} (device, place, again) AS {query}")
    save(cluster, "t,id=a amps=7 1", "s,name=a,site=north,tag=a age=1 1")
    assert CONTROL or cluster.command("field", "drop", "--db", DB, "t", "kw").returncode == 0
    got = {query: send(cluster, f"SELECT device, place, again FROM v{number}", form="csv") for number, query in enumerate(QUERIES)}
report({query: "" if answer == (200, "device,place,again\na,north,a\n") else repr(answer) for query, answer in got.items()})
