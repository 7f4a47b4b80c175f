"""With a coarse `--precision`, readings without a timestamp in one file overwrite those of the file before, and all count as saved.

Kind: loss
Promise: C8
Takes: plain use
Shows: always
Trigger: one command with `--precision s` loads 20 files, each with one reading of the same series and field. The control has them in one file.
Expected: 20 rows.
Got: exit 0, "saved 20 of 20 lines", and one row for each second that the command ran in.
Cause: src/client/write/lines.rs, `Cutter::new` makes a `Rewriter` for each file, which starts again at the clock cut to the precision.
"""

from finding import CONTROL, conclude
from rig import one_node, write

LINES = [f"t v={number}\n" for number in range(20)]

with one_node() as cluster:
    done = write(cluster, ["".join(LINES)] if CONTROL else LINES, "--precision", "s")
conclude(len(done.rows) != len(LINES), f"exit {done.status}, {len(done.rows)} of {len(LINES)} rows")
