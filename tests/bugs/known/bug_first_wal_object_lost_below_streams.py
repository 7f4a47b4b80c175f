"""If a cluster crashed at the level of 0.3.0 and the store loses the first unflushed object of a WAL, the migration leaves its row out, with no error.

Kind: loss
Promise: B1, O8
Takes: rare faults
Shows: always
Trigger: 0.6.0 acknowledged five rows one by one at the level of 0.3.0, and was killed. After a backup the first WAL object is deleted, this release migrates
    the cluster, and the bucket is repaired. The control deletes no object.
Cause: crates/shard/src/wal/replay.rs took every missing front of a WAL for trimmed.
Siblings: bug_last_wal_object_lost_below_streams.py, of which this is one half.
"""

from finding import CONTROL, conclude
from stored import backup, starts, stored

with stored("32-unflushed") as (cluster, _), backup.folder() as place:
    bucket = backup.main_bucket(cluster)
    backup.must(cluster, "backup", place)
    if not CONTROL:
        bucket.delete(bucket.keys("wal/")[0])
    verified = backup.command(cluster, "verify").returncode
    backup.need(starts(cluster.nodes[0]), "the migration")
    before = backup.count(cluster, "plant", seconds=3)
    backup.must(cluster, "repair", "--backup", place)
    after = backup.count(cluster, "plant", seconds=20)

is_right = (verified, before, after) == ((0, 5, 5) if CONTROL else (1, None, 5))
conclude(not is_right, f"verify exits with {verified}; of 5 rows {before} show, and {after} after a repair")
