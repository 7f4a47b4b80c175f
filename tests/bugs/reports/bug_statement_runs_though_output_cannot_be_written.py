"""`windlass query --output` runs an `INSERT`, and then fails because the file cannot be made.

Kind: other
Promise: bad input gets an error and changes nothing
Takes: plain use
Trigger: the folder does not exist. In the control it does.
Cause: The file was opened after the answer came.
"""

from finding import CONTROL
from rig import DB, one_node, report, save, sql

with one_node() as cluster:
    save(cluster, "t v=1 1")
    output = cluster.folder / ("count.csv" if CONTROL else "missing/count.csv")
    done = cluster.command("query", "--db", DB, "--output", output, "INSERT INTO t (time, v) VALUES (now(), 2)")
    has_run = len(sql(cluster, "SELECT v FROM t")) == 2
report({"INSERT": f"it was carried out, and the command said {done.stderr}" if has_run and done.returncode else ""})
