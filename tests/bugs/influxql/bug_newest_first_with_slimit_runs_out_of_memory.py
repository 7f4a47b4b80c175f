"""A large `SELECT … ORDER BY time DESC SLIMIT n` is refused for lack of memory, which release 0.5.0 answered rightly.

Kind: other
Promise: Q19
Takes: plain use
Shows: always
Trigger: reads 2 million rows of 100 devices, newest first, with an SLIMIT that all devices fit in. The control leaves out the SLIMIT.
Expected: all 2 million rows.
Got: "the query needs more than its 192 MiB of memory". So does `SLIMIT 1`, whose answer is a hundredth of that.
Cause: crates/influxql/src/run/plain.rs:107, since 0.5.0, does not read such a statement in slices, so it holds the rows of every series at once.
Siblings: `SOFFSET`.
"""

from finding import CONTROL, conclude
from rig import T0, started

ROWS, STEP, TEXT = 2_000_000, 50_000, "x" * 60
WINDOW = "" if CONTROL else "SLIMIT 200"
with started() as rig:
    for first in range(0, ROWS, STEP):
        rig.write([f't,id=d{n % 100} v={n},w={n % 977},note="{TEXT}{n}" {T0 + n // 100}' for n in range(first, first + STEP)])
    got = rig.rows(f"SELECT count(v) FROM (SELECT * FROM t GROUP BY id ORDER BY time DESC {WINDOW}) ORDER BY time DESC")
conclude(got != [[0, ROWS]], f"expected {ROWS} rows, got {got}")
