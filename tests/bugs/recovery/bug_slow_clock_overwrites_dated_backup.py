"""On a machine whose clock is three minutes behind, a backup takes the date of the one before it, and destroys that.

Kind: loss
Promise: O21: each run stays as a dated backup until it is older than the period
Takes: a clock that is behind, and two backups between which the cluster has not recorded its time
Shows: always. 0.8.0 does not have it
Trigger: A table is backed up with `--keep 30d` and dropped for good, and the backup runs again. That is done with three tables, since the cluster may
    record its time between two runs. The command's clock is three minutes behind. In the control it is right.
Cause: `add` in crates/backup/src/dated.rs then dates a run by `cluster/time` plus a minute, which stands still between two records, and puts its index
    over that of the same date. The objects that only the first needed are removed.
Siblings: the date lies up to a minute in the future, so `--at` with the true time passes over a backup that has finished.
"""

import os
import subprocess
import time

from cluster import product, wait_for
from finding import CONTROL, conclude
from rig import flush, folder, main_bucket, must, need, put_rows, said, small
from rigs import rig_of

ENV = os.environ | rig_of("known").clock(0 if CONTROL else -180)

with folder() as place, small("--grace", "0s") as cluster:
    for number in range(3):
        put_rows(cluster, "plant", 0, 100, f"t{number}")
    flush(cluster)
    wait_for("the cluster's time", lambda: "cluster/time" in main_bucket(cluster).keys("cluster/"))
    for number in range(3):
        done = subprocess.run([product(), "backup", place, "--keep", "30d"], cwd=cluster.folder, env=ENV, capture_output=True, text=True, timeout=50)
        need(not done.returncode, said(done))
        must(cluster, "table", "drop", "--db", "plant", f"t{number}", "--now")
        time.sleep(1)
    dates = must(cluster, "backup", place, "--list").split()
conclude(len(dates) != 3, f"three backups have left the dates {dates}")
