"""One `backup` under a clock that has jumped ahead destroys every dated backup and exits with 0, though the cluster doubts that clock.

Kind: loss
Promise: O21, O22; W11. The nodes let no row expire by such a clock
Takes: a clock that jumps on a machine that has both the store and the command, as under `up`. A store with the right time refuses the command
Shows: always. 0.8.0 has it too
Trigger: A table is backed up with `--keep 30d`, and dropped for good. The clock then jumps 40 days ahead, and the next backup runs. The node still shows
    a row that is kept for 30 days. The clock is set right, and the table is restored from the first date. In the control the clock stays right.
Cause: `add` in crates/backup/src/dated.rs takes the new date, and the age of the others, from the command's clock alone, and not from the time by which the
    cluster's rows expire.
Siblings: The new date lies in the future, so `--at` finds no backup at all. By reading, a clock that is behind gives a backup too early a date, and
    `--at` then restores changes from after its time.
"""

import os
import subprocess
import time

from cluster import product
from finding import CONTROL, conclude
from network import save
from rig import command, count, flush, folder, must, need, put_rows, said, small
from rigs import rig_of

clocks, AHEAD = rig_of("admitted"), 0 if CONTROL else 40 * 86400

with folder() as place, small("--grace", "0s") as cluster:
    put_rows(cluster, "plant", 0, 100)
    must(cluster, "database", "create", "month", "--retention", "30d")
    save(cluster, cluster.nodes[0], "month", f"t v=1i {time.time_ns()}")
    flush(cluster)
    time.sleep(2)
    must(cluster, "backup", place, "--keep", "30d")
    (date,) = must(cluster, "backup", place, "--list").split()
    must(cluster, "table", "drop", "--db", "plant", "t", "--now")
    clocks.restart_with_clocks_ahead(cluster, AHEAD)
    env = os.environ | clocks.known.clock(AHEAD)
    done = subprocess.run([product(), "backup", place], cwd=cluster.folder, env=env, capture_output=True, text=True, timeout=50)
    need(not done.returncode or not CONTROL and "clock" in said(done), said(done))
    need(count(cluster, "month") == 1, "the cluster doubts the clock")
    clocks.restart_with_clocks_ahead(cluster, 0)
    restored = command(cluster, "restore", place, "--at", date, "--db", "plant", "--as", "copy")
    rows = 0 if restored.returncode else count(cluster, "copy")
conclude(rows != 100, f"the backup exits with {done.returncode}, and the date of seconds before gives {rows} of 100 rows: {said(restored)}")
