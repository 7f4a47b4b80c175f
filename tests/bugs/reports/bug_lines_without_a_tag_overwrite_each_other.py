"""An export as `lp` that leaves out a tag has rows that overwrite each other when they are loaded.

Kind: loss
Promise: `lp` refuses rows whose "lines would overwrite each other" (docs/use/sql.md)
Takes: plain use
Trigger: two devices report at one time, and the query omits their tag. In the control their times differ.
Cause: Points were remembered only if the result had a column that the table lacks.
"""

from finding import CONTROL
from rig import export, one_node, report, rows, save, write

with one_node() as cluster:
    save(cluster, "t,id=a v=1 1", f"t,id=b v=2 {1 + CONTROL}")
    lines = export(cluster, "SELECT time, v FROM t", "lp")
    if lines:
        write(cluster, lines, db="copy")
    copied = rows(cluster, "SELECT v FROM t", "copy")
report({"copy": repr(copied) if lines and len(copied) != 2 else ""})
