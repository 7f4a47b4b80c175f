"""`restore --db` on a machine whose clock is ahead leaves out rows that have not expired, says that it saved every line, and exits with 0.

Kind: loss
Promise: O6, W11
Takes: ordinary fault
Shows: always
Trigger: a database keeps 7 days, and has a row for each of the last 160 hours. It is backed up, and restored as `copy` by a command whose clock is
    3 days ahead. The nodes and the store have the right time. In the control the command has it too.
Expected: the copy has all 160 rows, or the command fails. "A wrong clock does not make rows expire early" (docs/use/managing-data.md).
Got: "saved 96 of 96 lines", status 0, and no warning. The copy has 96 rows, and the original 160.
Cause: src/backup/sandbox.rs:44 and 96. The node that runs on the backup is not shown `cluster/time`, and its store stamps objects with the command's
    own clock. So all three clocks by which rows expire are that one, and the cluster that takes the rows is never asked for its time.
Siblings: none seen.
"""

import os
import subprocess
import time

from cluster import product
from finding import CONTROL, conclude
from network import save
from rig import SECOND, count, flush, folder, must, need, said, small
from rigs import rig_of

ROWS, HOUR = 160, 3600

with folder() as place, small() as cluster:
    must(cluster, "database", "create", "plant", "--retention", "7d")
    now = time.time_ns()
    save(cluster, cluster.nodes[0], "plant", "\n".join(f"t v={age}i {now - age * HOUR * SECOND}" for age in range(ROWS)))
    flush(cluster)
    must(cluster, "backup", place)
    env = os.environ | rig_of("known").clock(0 if CONTROL else 72 * HOUR)
    argv = [product(), "restore", place, "--db", "plant", "--as", "copy"]
    done = subprocess.run(argv, cwd=cluster.folder, env=env, capture_output=True, text=True, timeout=120)
    if done.returncode:
        need(not CONTROL and "clock" in said(done), said(done))
        conclude(False, f"the restore was refused: {said(done)}")
    need(count(cluster, "plant") == ROWS, "the original has its rows")
    copied = count(cluster, "copy")
conclude(copied != ROWS, f"status 0 and {said(done)!r}, and the copy has {copied} of {ROWS} rows")
