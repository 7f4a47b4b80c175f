"""If the rows of a slot that was sealed over have expired, each repair stores them again, their owner drops them, and `backup` still refuses.

Kind: outage
Promise: "Run `windlass repair --backup` with it and then this again" (the refusal); O2
Takes: a crash and one lost object, and a retention period
Trigger: The node crashes, the bucket is backed up, and the last slot is lost with the landmark, as if the crash had come before its put. The node starts, and
    `retain --now` ends all rows. A repair, a flush, a compaction and a backup follow three times. In the control nothing expires.
Cause: `erasing` in crates/shard/src/audit/backed_up.rs lets nothing expire, so copies/cut_off.rs takes expired rows for ones that only the backup has. A
    backup passes only between a repair and the owner's dropping them.
Releases: 0.8.0 refuses no such backup.
Siblings: backup_stays_refused_after_repair_of_sealed_slot.
"""

from finding import CONTROL, conclude
from rig import command, compact, count, flush, folder, kill, listed, lose_spares, main_bucket, must, need, put_rows, small, starts, until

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
        must(cluster, "database", "retain", "plant", "1d", "--now")
    statuses = []
    for _ in range(3):
        must(cluster, "repair", "--backup", place)
        flush(cluster)
        compact(cluster)
        until(lambda: not listed(cluster, "plant"), 5)
        statuses.append(command(cluster, "backup", place).returncode)
conclude(all(statuses), f"after each of three repairs the backup exits with {statuses}")
