"""With a number that is sent without a type, `pulses / $1` of an unsigned field keeps its fraction, and `kw::real = $1` misses its row.

Kind: wrong
Promise: `/` of two integers, signed or not, drops the remainder (docs/use/sql.md). An open parameter has the type of what it meets (docs/use/postgres.md).
Takes: plain use
Shows: every time. 0.8.0 refused the quotient, and found the row.
Trigger: the number is bound as text without a type, as node-postgres does. The control casts the parameter.
Cause: An unsigned field is `numeric` on this port, so its parameter becomes a decimal (crates/postgres/src/params/infer.rs). And `from_text`
(crates/postgres/src/params/decode.rs) reads a `real` with 64 bits, so 0.1 is not the 0.1 of 32 bits.
Siblings: asyncpg, which is told those types.
"""

from finding import CONTROL
from rig import DB, column, connect, may_be_refused, plant, report

CASES = [("SELECT pulses / %s FROM t", "bigint", "2", 3), ("SELECT count(*) FROM t WHERE kw::real = %s", "real", "0.1", 1)]

faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "t pulses=7u,kw=0.1 1") == 204
    for sql, kind, value, expected in CASES:
        with may_be_refused():
            if (got := column(link, sql.replace("%s", f"%s::{kind}") if CONTROL else sql, [value])[0]) != expected:
                faults.append(f"{sql} with {value} gave {got}, not {expected}")
report(faults, "each number has the type of what it meets")
