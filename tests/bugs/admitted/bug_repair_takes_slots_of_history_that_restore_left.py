"""After a restore to an earlier date, `repair --backup` on the sound bucket brings back the later writes that the restore had taken away.

Kind: wrong
Promise: From a backup "of a history that a restore has left, only what both histories share is taken" (docs/operate/damage.md)
Takes: plain use below level 90, if the catalog got no entry between the two backups
Trigger: At level 67 a dated backup is taken, ten rows are written, and another is taken. The first is restored, the node starts, and a repair is given the
    place. In the control a database is made between the backups.
Cause: `find` in crates/shard/src/audit/copies/cut_off.rs takes a backup's slot at a seal for proof of a loss. Only the log's entries tell histories apart,
    and without cuts a write makes none. So the seal of the restored cluster's first start counts.
Releases: 0.8.0 leaves the ten restored rows as they are.
Siblings: By reading, `backup` into that place refuses, and advises this very repair.
"""

import os

from cluster import lower_to_67, previous, product
from finding import CONTROL, conclude
from rig import command, count, flush, folder, kill, main_bucket, must, need, put_rows, quiet_moment, small, starts, until

new, os.environ["WINDLASS_BINARY"] = product(), str(previous())

with small("--grace", "0s") as cluster, folder() as place:
    bucket = main_bucket(cluster)
    lower_to_67(cluster.folder)
    put_rows(cluster, "plant", 0, 10)
    quiet_moment()
    must(cluster, "backup", place, "--keep", "1d")
    moment = quiet_moment()
    put_rows(cluster, "plant", 10, 10)
    if CONTROL:
        must(cluster, "database", "create", "other")
    must(cluster, "backup", place)
    kill(cluster)
    bucket.delete(*bucket.keys())
    cluster.nodes[0].wipe()
    cluster.binary, cluster.nodes[0].entry["argv"][0] = new, str(new)
    must(cluster, "restore", place, "--at", moment)
    need(starts(cluster) and count(cluster, "plant") == 10, "the earlier state")
    repaired = command(cluster, "repair", "--backup", place).returncode
    flush(cluster)
    until(lambda: count(cluster, "plant") != 10, 3)
    rows = count(cluster, "plant")
conclude(rows != 10, f"the repair exits with {repaired}, and {rows} rows show where 10 were restored")
