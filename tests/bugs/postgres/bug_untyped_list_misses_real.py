"""`kw::real = ANY($1)` misses 0.1, and `<> ALL($1)` keeps it, if the list is bound as text without a type.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Shows: every time. 0.8.0 and PostgreSQL answer rightly.
Trigger: the driver leaves the list's type open, as node-postgres does. The control writes the same text in the statement.
Cause: `decode::untyped` (crates/postgres/src/params/decode.rs) reads the items as floats of 64 bits. `plain_number` keeps only a lone
    value quoted, and `Bound::new` applies `as_real` only to values whose type the client knows.
Siblings: an `UPDATE` or `DELETE` with that condition.
"""

from finding import CONTROL
from rig import DB, column, connect, may_be_refused, plant, report

LIST, faults = "{0.1,3000}", []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "meter,id=a kw=0.1 1\nmeter,id=b kw=3000 1\nmeter,id=c kw=7 1") == 204
    for test, wanted in ("= ANY", ["a", "b"]), ("<> ALL", ["c"]):
        sql = f"SELECT id FROM meter WHERE kw::real {test}(%s) ORDER BY id"
        with may_be_refused():
            got = column(link, sql % f"'{LIST}'") if CONTROL else column(link, sql, [LIST])
            if got != wanted:
                faults.append(f"{test} gives {got} for {wanted}")
report(faults, "each list finds its rows")
