"""`repair --backup` calls a bucket sound that has lost the last objects of a crashed owner's WAL, though the backup has them.

Kind: loss
Promise: O8; "What has a good copy is mended from it" (docs/operate/damage.md)
Takes: a crash at the level of 0.3.0, and lost objects between the backup that precedes a migration and that migration
Trigger: 0.6.0 acknowledged five rows one by one, and was killed. The bucket is backed up, loses its third and its last WAL object, and is backed up again,
    repaired and migrated. The control loses none.
Cause: `mend_stream_ends` in crates/shard/src/audit/copies.rs looked past the ends of streams only.
Releases: 0.8.0 does the same.
Siblings: last_wal_object_lost_below_streams, backup/repair_leaves_last_slot_in_backup.
"""

from finding import CONTROL, conclude
from stored import backup, starts, stored

with stored("32-unflushed") as (cluster, _), backup.folder() as place:
    bucket = backup.main_bucket(cluster)
    backup.must(cluster, "backup", place)
    if not CONTROL:
        bucket.delete(*bucket.keys("wal/")[2::2])
    backup.command(cluster, "backup", place)
    backup.must(cluster, "repair", "--backup", place)
    backup.need(starts(cluster.nodes[0]), "the migration")
    rows = backup.count(cluster, "plant")
conclude(rows != 5, f"after the repair, {rows} of 5 rows show")
