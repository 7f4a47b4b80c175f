"""A subquery of a rollup is refused if the statement around it has two ranges of time joined by OR, which release 0.5.0 answered rightly.

Kind: other
Promise: Q19, Q23
Takes: plain use
Shows: always
Trigger: adds up a rollup's hourly sums for the first and the last of 10 days. The control reads the raw rows.
Expected: 48.
Got: "the rollup 'ten' … cannot answer this exactly: it keeps figures for each bucket, and no single rows".
Cause: `restrict` at crates/influxql/src/plan/mod.rs:147, which is newer than 0.5.0, adds the ranges to the subquery's condition. Owners cannot apply
    that, so it asks for single rows.
Siblings: none seen.
"""

from finding import CONTROL, conclude
from rig import DB, T0, same, started

DAY = 86_400
SOURCE = "t" if CONTROL else "ten.t"
WHERE = f"WHERE (time >= {T0}s AND time < {T0 + DAY}s) OR (time >= {T0 + 9 * DAY}s AND time < {T0 + 10 * DAY}s)"
with started() as rig:
    rig.write([f"t kwh=1 {T0 + hour * 3600}" for hour in range(240)])
    rig.cluster.command("rollup", "create", "--db", DB, "ten", "--every", "10min").check_returncode()
    got = rig.rows(f"SELECT sum(total) FROM (SELECT sum(kwh) AS total FROM {SOURCE} GROUP BY time(1h)) {WHERE}")
conclude(not same(got, [[0, 48]]), f"expected 48, got {got}")
