"""`repair --backup` does not put a lost segment back without --accept-loss, if other segments have just been merged and its table has had a deletion.

Kind: other
Promise: O12
Takes: damaged object
Shows: always; 0.5.0 takes it from the backup
Trigger: A table flushes a large segment, has a deletion that covers no row, and is backed up. Late rows then make small segments, which are merged, amid restarts.
    The node is killed before it has deleted those inputs, and the large segment is lost. The control writes no late rows.
Expected: "Checked and put back", since the manifest is current and the backup has the very segment.
Got: The repair exits with 1, and says that the manifest "seems to be an old copy" and that deleted rows may show again. Neither is so.
Cause: crates/shard/src/audit/give_up.rs, `possible_rewrites`, after 0.6.0, takes an unlisted segment of any listed rank for a rewrite, unless the backup
    has it. The inputs of a merge that came after the backup are such segments.
Siblings: A rollup's segment. backup/repair_prefers_leftover_of_merge_to_backup.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from network import column, save
from rig import START, ask, command, flush, folder, kill, main_bucket, must, need, put_noise, small

with small("--grace", "0s") as cluster, folder() as place:
    bucket, seen = main_bucket(cluster), {}
    put_noise(cluster, "plant", "t", 5000)
    flush(cluster)
    (large,) = bucket.segments()
    must(cluster, "delete", "--db", "plant", "t", "--start", "2020-01-01T00:00:00Z", "--stop", "2021-01-01T00:00:00Z")
    must(cluster, "backup", place)

    def listed() -> set[str]:
        return set(column(ask(cluster, "plant", "SELECT key FROM system.segments"), "key"))

    def has_leftovers() -> bool:
        save(cluster, cluster.nodes[0], "plant", f't text="late" {START + 7}')
        flush(cluster)
        seen.update(bucket.copies(bucket.segments()))
        cluster.nodes[0].restart()
        return len(set(seen) - listed()) > 1

    if not CONTROL:
        wait_for("a merge", has_leftovers)
    need(large in listed(), "the large segment is as it was")
    kill(cluster)
    bucket.put_back(seen)
    bucket.delete(large)
    status = command(cluster, "repair", "--backup", place).returncode
conclude(status != 0, f"the repair exited with {status}")
