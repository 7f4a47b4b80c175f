"""Rows that are erased with `--now` after the repair of a sealed-over slot, and before their owner's next flush, show again for good.

Kind: leak
Promise: "What was dropped, deleted or revoked stays gone on every node" (docs/start/guarantees.md). Without a flush after the repair, the rows are only to show
    later (docs/operate/damage.md)
Takes: a crash and one lost object, and a delete on a shard that takes no writes
Trigger: The node crashes, the bucket is backed up, and the last slot is lost with the landmark, as if the crash had come before its put. The node starts, and
    `repair --backup` takes the rows. 30 of them are erased, the deletion is retired, and the node flushes. In the control it also flushes before the delete.
Cause: `for_slots` in crates/shard/src/audit/recover.rs adds a segment to the manifest of a running owner, which is not told. The purge before a retirement
    (crates/chores/src/retire.rs) finds nothing to remove in the manifest that the owner has in memory.
Releases: 0.8.0 shows no erased row, since it takes none of the slot's.
Siblings: By reading, the sealing of a rollup rests on the same purge, and would leave those rows out of its figures.
"""

from finding import CONTROL, conclude
from rig import await_retirement, count, flush, folder, kill, let_the_wal_go, lose_spares, main_bucket, must, need, put_rows, small, starts, until

with small("--grace", "0s") as cluster, folder() as place:
    bucket, argv = main_bucket(cluster), cluster.nodes[0].entry["argv"]
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    put_rows(cluster, "plant", 100, 100)
    kill(cluster)
    must(cluster, "backup", place)
    bucket.delete(bucket.slots()[-1], *bucket.keys("cluster/landmarks/s"))
    lose_spares(cluster)
    argv[argv.index("--flush-interval") + 1] = "2s"
    need(starts(cluster) and count(cluster, "plant") == 100, "a seal in the slot's place")
    flush(cluster)
    let_the_wal_go(cluster)
    must(cluster, "repair", "--backup", place)
    if CONTROL:
        flush(cluster)
        need(until(lambda: count(cluster, "plant") == 200, 5), "the slot's rows")
    must(cluster, "delete", "--db", "plant", "t", "--start", "2024-01-01T00:02:00Z", "--stop", "2024-01-01T00:02:30Z", "--now")
    await_retirement(cluster)
    flush(cluster)
    until(lambda: count(cluster, "plant") != 100, 5)
    rows = count(cluster, "plant")
    need(rows is not None, "an answer")
conclude(rows > 170, f"{rows} rows show, of 200 of which 30 were erased")
