"""After `--reopen` for a cluster that was merely down, the move's last backup closes nothing and does not warn. Writes to the old store are then lost.

Kind: loss
Promise: O7; "From `--prepare` until the last restore, every backup into that place closes the bucket" (docs/operate/backup.md); P1
Takes: a backup while the cluster is down during a move, and one restart with the old settings
Trigger: Between steps 1 and 2, a backup finds the cluster down and closes it. The operator runs `--reopen`, as docs/operate/backup.md says for that case, and later goes
    on with steps 2 and 3. The node is started once as it was, takes writes, and then joins the new store. In the control the cluster is not down in between.
Cause: `--reopen` also removes `moving` from the place (src/backup/mod.rs, `give_up_move`), while the new bucket stays prepared. The restore that finishes a
    prepared bucket does not ask whether the backup closed the old one (crates/backup/src/restore.rs).
Releases: 0.8.0 has no `--reopen`, and never closes a bucket.
Siblings: node_on_old_store_loses_writes_after_move. The restore also accepts the backup from before `--reopen` as the last. By reading, nothing is closed
    either if 0.8.0 prepared the bucket, or a rehearsal into a third bucket was prepared and finished meanwhile.
"""

from finding import CONTROL, conclude
from network import write
from proxy import minio
from rig import count, folder, main_bucket, need, new_bucket, put_rows, said, small, starts, stop, tool

with minio() as gateway, small("--grace", "0s") as cluster, folder() as place:
    old, new, (node,) = main_bucket(cluster), new_bucket(gateway), cluster.nodes
    put_rows(cluster, "plant", 0, 10)
    need(not tool("backup", place, *old.flags()).returncode and not tool("restore", place, *new.flags(), "--prepare").returncode, "step 1")
    if not CONTROL:
        stop(cluster)
        need(not tool("backup", place, *old.flags()).returncode, "a backup while the cluster is merely down")
        need(not tool("backup", place, *old.flags(), "--reopen").returncode and starts(cluster), "a bucket that is open again")
    put_rows(cluster, "plant", 10, 10)
    stop(cluster)
    steps = [tool("backup", place, *old.flags()), tool("restore", place, *new.flags())]
    if any(step.returncode or "warning" in said(step) for step in steps):
        need(not CONTROL, "step 3")
        conclude(False, "step 3 is refused, or warns")
    acknowledged = 20 + (sum(write(cluster, node, "plant", f"t v={n}i {n}") == 204 for n in range(20)) if starts(cluster) else 0)
    stop(cluster)
    argv = node.entry["argv"]
    argv[argv.index("--store") + 1], argv[argv.index("--store-bucket") + 1] = new.url, new.name
    node.entry["env"] |= {"WINDLASS_STORE_ACCESS_KEY": new.access_key, "WINDLASS_STORE_SECRET_KEY": new.secret_key}
    need(starts(cluster), "a start on the new store")
    rows = count(cluster, "plant")
conclude(rows != acknowledged, f"the new store has {rows} of {acknowledged} acknowledged rows")
