"""`integral(kw::integer)` of an integer field gives less from a rollup than from the raw rows.

Kind: wrong
Promise: Q22
Takes: plain use
Shows: always
Trigger: the field is named with its own type, as `kw::integer`. The control writes `kw::field`.
Expected: 60, as the raw table gives.
Got: 0.
Cause: crates/influxql/src/run/partial.rs stands for each stretch by three points (`outline`), of which the middle one has a made-up value that
    keeps the area. `Partials::add` then casts that value to an integer, like a stored one.
Siblings: none seen.
"""

from finding import CONTROL, conclude
from rig import DB, T0, same, started

FIELD = "kw::field" if CONTROL else "kw::integer"

with started() as rig:
    rig.write([f"t,id=a kw={int(minute == 3)}i {T0 + 60 * minute}" for minute in range(10)])
    done = rig.cluster.command("rollup", "create", "--db", DB, "ten", "--every", "10min")
    assert done.returncode == 0, done
    raw, rolled = (rig.rows(f"SELECT integral({FIELD}) FROM {source}") for source in ("t", "ten.t"))
    assert same(raw, [[0, 60]]), raw
conclude(not same(raw, rolled), f"the raw rows give {raw}, and the rollup {rolled}")
