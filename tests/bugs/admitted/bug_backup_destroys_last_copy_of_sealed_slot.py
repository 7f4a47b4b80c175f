"""The rows of a slot that was lost and sealed over are in no repair's reach, and the next backup destroys their last copy.

Kind: loss
Promise: O8, "What has a good copy is mended from it"; P1; P6
Takes: a crash and one lost object
Shows: always
Trigger: A slot adds rows and overwrites flushed and unflushed ones. The node crashes, the bucket is backed up, and the store loses the slot and all that names
    it. The node starts, overwrites one of those rows and deletes another. (1) It runs on until the seal is trimmed. (2) It is killed at once. A backup and
    then repairs follow. In the control a repair comes before the start.
Cause: `mend_stream_ends` in crates/shard/src/audit/copies.rs gave way to a seal, and a backup took it for the slot's newer form.
Siblings: repair_calls_bucket_sound_without_sealed_slot
"""

from finding import CONTROL, conclude
from network import save
from rig import ask, command, count, flush, folder, kill, let_the_wal_go, lose_spares, main_bucket, must, need, small, starts, until

RIGHT = {1: 2, 2: 2, 3: 2, 4: 3}

wrong = []
for runs_on in (True, False):
    with small("--grace", "0s") as cluster, folder() as place, folder() as aside:
        bucket, (node,) = main_bucket(cluster), cluster.nodes
        repair = ("repair", "--backup", place, "--set-aside", aside, "--accept-loss")
        save(cluster, node, "plant", "t at=1i,v=1i 1000000000")
        flush(cluster)
        save(cluster, node, "plant", "t at=2i,v=1i 2000000000")
        save(cluster, node, "plant", "\n".join(f"t at={at}i,v=2i {at}000000000" for at in range(5)))
        kill(cluster)
        must(cluster, "backup", place)
        bucket.delete(bucket.slots()[-1], *bucket.keys("cluster/landmarks/"))
        lose_spares(cluster)
        node.wipe()
        if CONTROL:
            must(cluster, *repair)
        need(starts(cluster), "a start")
        save(cluster, node, "plant", "t at=4i,v=3i 4000000000")
        must(cluster, "delete", "--db", "plant", "t", "--stop", "1970-01-01T00:00:01Z")
        if runs_on:
            flush(cluster)
            let_the_wal_go(cluster)
        else:
            kill(cluster)
        command(cluster, "backup", place)
        is_done = command(cluster, *repair).returncode == 0
        need(starts(cluster), "a restart")
        flush(cluster)
        if not is_done:
            must(cluster, *repair)
            flush(cluster)
        # The owner reads its manifest again after it has answered.
        until(lambda: count(cluster, "plant") == len(RIGHT), 5)
        rows = {row["at"]: row["v"] for row in ask(cluster, "plant", "SELECT at, v FROM t") or []}
        later = command(cluster, "backup", place).returncode
        if rows != RIGHT or later:
            wrong.append(f"the rows are {rows}, and a later backup exits with {later}")
conclude(bool(wrong), "; ".join(wrong) or "the slot's rows are back, beneath the later changes")
