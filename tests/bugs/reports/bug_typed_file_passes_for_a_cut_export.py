"""A file whose last line has no time and no line end is refused, though an earlier line without a time shows that it is no export.

Kind: outage
Promise: what 0.8.0 loaded rightly is still loaded
Takes: plain use
Trigger: the three lines before the last have times of 19 digits. The control ends in a line end.
Cause: `may_end_export` (src/client/write/lines.rs) looked only at those three.
"""

from finding import CONTROL
from rig import START, one_node, report, rows, write

LINES = ["t,id=first kw=1", *(f"t,id=a kw=2 {START + second}000000000" for second in range(3)), "t,id=last kw=3"]
with one_node() as cluster:
    done = write(cluster, "\n".join(LINES) + "\n" * CONTROL)
    saved = rows(cluster, "SELECT kw FROM t")
report({"the load": "" if done.returncode == 0 and len(saved) == len(LINES) else f"{done.stderr} {saved}"})
