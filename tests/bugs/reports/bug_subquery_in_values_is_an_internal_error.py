"""A subquery in `VALUES` gives an internal error.

Kind: outage
Promise: `INSERT` takes a query or `VALUES` (docs/use/sql.md)
Takes: plain use
Trigger: `VALUES ((SELECT max(id) + 1 FROM a), …)`. The control has constants.
Cause: DataFusion computes the cells while it plans.
"""

from finding import CONTROL
from rig import one_node, report, save, send, sql

NEXT, NAME = ("2", "'a'") if CONTROL else ("(SELECT max(id) + 1 FROM a)", "(SELECT name FROM a WHERE id = 1)")
with one_node() as cluster:
    save(cluster, "t v=1 1")
    sql(cluster, "CREATE TABLE a (id INT PRIMARY KEY, name TEXT)")
    sql(cluster, "INSERT INTO a VALUES (1, 'a')")
    listed = send(cluster, f"VALUES (7, {NAME}), ({NEXT}, 'b')", form="csv")[1]
    said = send(cluster, f"INSERT INTO a VALUES ({NEXT}, '007'), (9, {NAME})")[1]
    saved = send(cluster, "SELECT * FROM a ORDER BY id", form="csv")[1]
report({"query": "" if listed == "column1,column2\n7,a\n2,b\n" else listed, "INSERT": "" if saved == "id,name\n1,a\n2,007\n9,a\n" else said + saved})
