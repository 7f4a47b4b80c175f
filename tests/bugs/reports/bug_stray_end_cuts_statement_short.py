"""All that follows a stray `END` is passed over, so an UPDATE or DELETE loses its WHERE and takes every row, and a query loses its conditions.

Kind: loss
Promise: Q6: a clause is "never ignored". Q16: bad SQL gets 400.
Takes: an ordinary slip: one `END` too many, as is left when a nested `CASE` is taken out
Shows: 3 of 3
Trigger: `UPDATE asset SET kw = CASE ... END END WHERE id = 'WT2'`, and likewise a DELETE and a query. The control has one `END`.
Cause: crates/sql/src/parse/mod.rs:139 calls the parser's `parse_statements`, which stops without an error at an `END` after a statement, since
    it also reads the bodies of blocks. Nothing checks that the tokens are used up.
Siblings: INSERT ... SELECT, and a view, whose stored text has the conditions that it does not apply. The same over Flight and PostgreSQL's
    protocol, where crates/postgres/src/catalog/syntax.rs parses in the same way and prints the shortened query.
"""

import json

from finding import CONTROL
from rig import one_node, report, save, send, sql

END = "END" if CONTROL else "END END"
CASE = f"CASE WHEN kw > 0 THEN 9 ELSE 0 {END}"

with one_node() as cluster:
    save(cluster, "first v=1 1")
    sql(cluster, "CREATE TABLE asset (id TEXT PRIMARY KEY, kw BIGINT)")
    faults = {}
    for statement in (
        f"SELECT count(*) AS count FROM asset WHERE kw < {CASE} AND id = 'WT2'",
        f"UPDATE asset SET kw = {CASE} WHERE id = 'WT2'",
        f"DELETE FROM asset WHERE kw < {CASE} AND id = 'WT2'",
    ):
        sql(cluster, "INSERT OR REPLACE INTO asset VALUES ('WT1', 1), ('WT2', 2), ('WT3', 3)")
        status, said = send(cluster, statement)
        assert status == 200 or not CONTROL, said
        others = [row["kw"] for row in sql(cluster, "SELECT kw FROM asset WHERE id <> 'WT2' ORDER BY id")]
        is_right = others == [1, 3] and (status == 400 or json.loads(said) == [{"count": 1}])
        faults[statement.split()[0]] = "" if is_right else f"{said}, and the other rows have {others}"
report(faults)
