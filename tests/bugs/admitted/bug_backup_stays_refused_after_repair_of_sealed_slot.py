"""If a slot that was sealed over had rows in the range of an earlier delete, `backup` still refuses after each repair, and asks for another.

Kind: outage
Promise: "Run `windlass repair --backup` with it and then this again" (the refusal); O2
Takes: a crash and one lost object, while a deleted range is loaded again
Trigger: A range is deleted, and written again. The node crashes, the bucket is backed up, and that slot is lost with the landmark, as if the crash had come
    before its put. The node starts, and a repair, a flush and a backup follow three times. In the control nothing is deleted.
Cause: crates/segment/src/compact/recover.rs gives intact segments the stamp 0, so any delete of the range may have erased their points, and `choose` then
    recovers those again. `take_rows` in crates/shard/src/audit/copies/cut_off.rs takes that for rows that the shard lacks. So each repair also adds another
    segment.
Releases: 0.8.0 refuses no such backup, and does not bring the rows back.
Siblings: none known.
"""

from finding import CONTROL, conclude
from rig import command, count, flush, folder, kill, lose_spares, main_bucket, must, need, put_rows, small, starts, until

with small("--grace", "0s") as cluster, folder() as place:
    bucket = main_bucket(cluster)
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    if not CONTROL:
        must(cluster, "delete", "--db", "plant", "t", "--start", "2024-01-01T00:02:00Z", "--stop", "2024-01-01T00:02:30Z")
    put_rows(cluster, "plant", 100, 100)
    kill(cluster)
    must(cluster, "backup", place)
    bucket.delete(bucket.slots()[-1], *bucket.keys("cluster/landmarks/s"))
    lose_spares(cluster)
    need(starts(cluster) and count(cluster, "plant") == 100, "a seal in the slot's place")
    statuses = []
    for _ in range(3):
        must(cluster, "repair", "--backup", place, "--accept-loss")
        flush(cluster)
        until(lambda: count(cluster, "plant") == 200, 3)
        statuses.append(command(cluster, "backup", place).returncode)
    rows = count(cluster, "plant")
conclude(all(statuses), f"{rows} of 200 rows show; after each of three repairs the backup exits with {statuses}")
