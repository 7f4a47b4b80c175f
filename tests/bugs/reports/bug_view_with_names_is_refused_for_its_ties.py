"""A view with a list of names gets 400 if it writes `public.t.*`, or joins a table that then loses a later field. 0.8.0 answers both.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: plain use
Trigger: the name of the schema before a column, and the drop of a field that has no name in the list. The control has neither.
Cause: crates/sql/src/general/ties.rs gave the table an alias, which has no schema, and in a join it listed all of the table's columns.
"""

from finding import CONTROL
from rig import DB, one_node, report, save, send, sql

TABLE = "t" if CONTROL else "public.t"
QUERIES = [f"SELECT {TABLE}.* FROM {TABLE}", f"SELECT * FROM {TABLE} WHERE {TABLE}.kw > 0"]
QUERIES += ["SELECT * FROM t JOIN u ON t.id = u.name", "SELECT * FROM t LEFT JOIN (SELECT name AS id FROM u) a USING (id)"]
with one_node() as cluster:
    save(cluster, "t,id=a kw=5,wind=9 1")
    sql(cluster, "CREATE TABLE u (name TEXT PRIMARY KEY)")
    sql(cluster, "INSERT INTO u VALUES ('a')")
    for number, query in enumerate(QUERIES):
        print(send(cluster, f"CREATE VIEW v{number} (device, power) AS {query}"))
    save(cluster, "t,id=a amps=7 1")
    assert CONTROL or cluster.command("field", "drop", "--db", DB, "t", "wind").returncode == 0
    got = {query: send(cluster, f"SELECT device, power FROM v{number}", form="csv") for number, query in enumerate(QUERIES)}
report({query: "" if answer == (200, "device,power\na,5.0\n") else repr(answer) for query, answer in got.items()})
