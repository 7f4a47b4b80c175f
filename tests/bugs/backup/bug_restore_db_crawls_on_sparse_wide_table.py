"""`restore --db` takes minutes for one megabyte of a wide table whose rows each have few of its fields, and the time grows with rows times columns.

Kind: other
Promise: docs/operate/backup.md, "Restoring one database"; docs/reference/limits.md allows 500,000 columns in a table
Takes: plain use, with an agent that puts an ID into its field names
Shows: always. 0.8.0 has it too
Trigger: 40,000 rows have one point each, in a field of its own. The restore gets 40 s. In the control the table is as wide, and the points are in 40 rows.
Cause: `Copy::read` in src/backup/one_database.rs reads `SELECT *`, which makes a cell for every row and column.
Siblings: 10,000 such rows took 11 s, 20,000 took 49 s, and 60,000 had saved nothing after two minutes.
"""

import subprocess
import time

from finding import CONTROL, conclude
from rig import count, flush, folder, must, need, small

with small() as cluster, folder() as place:
    for first in range(0, 40_000, 1000):
        lines = (f"t c{n}={n}i {first if CONTROL else n}" for n in range(first, first + 1000))
        need(cluster.write("plant", "\n".join(lines)) == 204, "a write")
    flush(cluster)
    must(cluster, "backup", place)
    began = time.monotonic()
    try:
        subprocess.run([cluster.binary, "restore", place, "--db", "plant", "--as", "copy"], cwd=cluster.folder, timeout=40, check=True)
    except subprocess.TimeoutExpired:
        pass
    took, rows = time.monotonic() - began, count(cluster, "copy")
conclude(took >= 40, f"after {took:.0f} s the copy has {rows} rows")
