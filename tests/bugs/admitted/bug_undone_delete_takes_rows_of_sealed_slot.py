"""A repair leaves out the rows of a sealed-over slot that a delete covers, though that has been taken back. The next backup destroys their last copy.

Kind: loss
Promise: O8, "What has a good copy is mended from it"; O12, a repair "loses nothing without `--accept-loss`"; P1
Takes: a crash and one lost object, and a delete that is undone
Trigger: The node crashes, the bucket is backed up, and the last slot is lost with the landmark, as if the crash had come before its put. The node starts. A
    range is deleted by mistake, and `undelete` takes that back (1) before the repair, or (2) between two repairs. In the control nothing is deleted.
Cause: `sift` in crates/shard/src/audit/recover.rs erases by `erasing` in backed_up.rs, which applies the catalog's pending deletes whether or not they have
    been taken back. The undelete could not bring those rows, since the shard never had them. `backup` asks the same code, and so finds nothing that only it
    has.
Releases: 0.8.0 loses all of the slot's rows.
Siblings: recovery/repair_takes_undone_delete_for_done, where the delete had been retired. By reading, the same for a lost segment while the undone delete is
    pending.
"""

from finding import CONTROL, conclude
from rig import command, count, flush, folder, kill, lose_spares, main_bucket, must, need, put_rows, small, starts, until

wrong = []
for is_undone_first in (True, False):
    with small("--grace", "0s") as cluster, folder() as place:
        bucket = main_bucket(cluster)
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        put_rows(cluster, "plant", 100, 100)
        kill(cluster)
        must(cluster, "backup", place)
        bucket.delete(bucket.slots()[-1], *bucket.keys("cluster/landmarks/s"))
        lose_spares(cluster)
        need(starts(cluster) and count(cluster, "plant") == 100, "a seal in the slot's place")
        if not CONTROL:
            must(cluster, "delete", "--db", "plant", "t", "--start", "2024-01-01T00:01:00Z", "--stop", "2024-01-01T00:02:30Z")
            if not is_undone_first:
                command(cluster, "repair", "--backup", place)
                flush(cluster)
            must(cluster, "undelete", "--db", "plant", "t")
        repaired = command(cluster, "repair", "--backup", place).returncode
        flush(cluster)
        if not until(lambda: count(cluster, "plant") == 200, 5) and (CONTROL or not repaired):
            later = command(cluster, "backup", place).returncode
            wrong.append(f"{count(cluster, 'plant')} of 200 rows show, the repair exits with {repaired} and the next backup with {later}")
conclude(bool(wrong), "; ".join(wrong) or "no row is lost in silence")
