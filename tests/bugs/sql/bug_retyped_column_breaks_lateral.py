"""A column made by `ifnull` of an unsigned field, or by `lag` with a fraction for its default, fails in `LATERAL` and `WITH RECURSIVE`.

Kind: other
Promise: Q1, Q16
Takes: plain use
Shows: always
Trigger: uses such a column of a subquery in a LATERAL subquery or a recursive one. The control casts it to DOUBLE.
Expected: one row each, as in release 0.5.0.
Got: 500 with "panicked … join key data types differ", or 400 with "Invalid comparison operation" or "field data type differs".
Cause: rules that are newer than 0.5.0 change these columns' types. crates/sql/src/mend/retype.rs:27 tells only the subqueries of expressions, so a
    LATERAL subquery and the work table of a recursive one keep the old type.
Siblings: the difference of two unsigned fields fails in the same way, on 0.5.0 too.
"""

from finding import CONTROL, conclude
from rig import START, one_node, write

QUERIES = [
    "SELECT count(*) AS n FROM {} a, LATERAL (SELECT cap FROM m WHERE m.cap = a.d) x",
    "SELECT count(*) AS n FROM {} a, LATERAL (SELECT cap FROM m WHERE m.cap <= a.d) x",
    "WITH RECURSIVE r(d, k) AS (SELECT d, 0 FROM {} a UNION ALL SELECT d, k + 1 FROM r WHERE k < 2) SELECT count(*) AS n FROM r WHERE k = 2",
]
wrong = []
with one_node() as cluster:
    write(cluster, [f"t u=12u,n=1i {START}", f"m cap=12i {START}"])
    for value in ("ifnull(u, 0)", "lag(n, 1, 12.0) OVER (ORDER BY time)"):
        column = f"CAST({value} AS DOUBLE)" if CONTROL else value
        for query in QUERIES:
            sql = query.format(f"(SELECT {column} AS d FROM t)")
            got = cluster.query("d", sql)
            if got != (200, [{"n": 1}]):
                print(f"{sql}\n  got {got}")
                wrong.append(got[0])
conclude(bool(wrong), f"{len(wrong)} of 6 queries fail: {wrong}")
