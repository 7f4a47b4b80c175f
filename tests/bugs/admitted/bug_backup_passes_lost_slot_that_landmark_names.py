"""`backup` succeeds without a lost last slot that `verify` reports. The restored cluster answers without its rows, and nothing says so.

Kind: loss
Promise: O1, a restored backup "holds every point acknowledged before it began"; O4, an object that cannot be copied is named, with status 1
Takes: a crash and one lost object, and a restore or a move
Trigger: The node is killed 2.5 s after a write, and that slot is lost. `verify --quick` names it. The bucket is backed up, emptied and restored. In the
    control nothing is lost.
Cause: `counts_for_nothing` in crates/backup/src/lib.rs leaves the landmarks out, and `needs` in src/backup/mod.rs checks only the copy, whose stream just
    ends earlier.
Releases: 0.8.0 loses the rows too, and there `verify` notices nothing.
Siblings: backup_of_lost_last_entry_undoes_revocation, by the same cause.
"""

import time

from finding import CONTROL, conclude
from rig import command, count, folder, kill, main_bucket, must, need, put_rows, small, starts

with small("--grace", "0s") as cluster, folder() as place:
    bucket = main_bucket(cluster)
    put_rows(cluster, "plant", 0, 10)
    put_rows(cluster, "plant", 10, 10)
    last = bucket.slots()[-1]
    time.sleep(2.5)
    kill(cluster)
    if not CONTROL:
        bucket.delete(*[key for key in bucket.slots() if key >= last])
    verified = command(cluster, "verify", "--quick").returncode
    if command(cluster, "backup", place).returncode:
        need(not CONTROL, "a backup")
        conclude(False, "the backup reports the loss")
    bucket.delete(*bucket.keys())
    cluster.nodes[0].wipe()
    must(cluster, "restore", place)
    need(starts(cluster), "a restored cluster")
    rows = count(cluster, "plant")
conclude(rows != 20, f"verify exits with {verified}, and backup with 0; once that is restored, a query gives {rows} of 20 rows")
