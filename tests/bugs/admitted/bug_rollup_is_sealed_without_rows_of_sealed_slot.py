"""Once a rollup has sealed the time of a slot that was sealed over, `repair` calls the bucket sound, and `backup` replaces the only copy of those rows.

Kind: loss
Promise: A backup that has such slots "proves the loss, so `backup` refuses to replace it" (docs/operate/damage.md)
Takes: a crash and one lost object, and a retention period under a rollup
Trigger: The node crashes, the bucket is backed up, and the last slot is lost with the landmark. The node starts, and the raw rows expire. In the control they
    do not.
Cause: crates/shard/src/audit/copies/cut_off.rs took rows whose time is sealed for ones that the shard does not lack.
Releases: 0.8.0 notices no slot that was sealed over.
Siblings: backup_destroys_last_copy_of_sealed_slot, backup_stays_refused_for_expired_rows_of_sealed_slot.
"""

from finding import CONTROL, conclude
from rig import command, count, flush, folder, kill, listed, lose_spares, main_bucket, must, need, put_rows, small, starts, until

with small("--grace", "0s", "--undo-window", "1s") as cluster, folder() as place:
    bucket, argv = main_bucket(cluster), cluster.nodes[0].entry["argv"]
    put_rows(cluster, "plant", 0, 100)
    must(cluster, "rollup", "create", "--db", "plant", "minutes", "--every", "1min")
    flush(cluster)
    put_rows(cluster, "plant", 100, 100)
    kill(cluster)
    must(cluster, "backup", place)
    bucket.delete(bucket.slots()[-1], *bucket.keys("cluster/landmarks/s"))
    lose_spares(cluster)
    argv[argv.index("--flush-interval") + 1] = "2s"
    need(starts(cluster) and count(cluster, "plant") == 100, "a seal in the slot's place")
    if not CONTROL:
        must(cluster, "database", "retain", "plant", "1d")
        need(until(lambda: not listed(cluster, "plant"), 90), "raw rows that have expired")
    backup, repair = command(cluster, "backup", place).returncode, command(cluster, "repair", "--backup", place).returncode
    flush(cluster)
    is_whole = until(lambda: count(cluster, "plant") == 200, 10 if CONTROL else 1)
    must(cluster, "repair", "--backup", place, "--accept-loss")
    must(cluster, "backup", place, "--accept-loss")
conclude(not backup or not (repair or is_whole), f"the backup exits with {backup}, and the repair with {repair}; the rows are back: {is_whole}")
