"""An old copy of a manifest from before a rewrite is believed, so a repair brings deleted rows back, or gives intact ones up.

Kind: loss
Promise: O9, B1
Takes: rare faults
Shows: always
Trigger: Two databases each flush 100 rows, and only the first is backed up. 40 rows of each are deleted, and the segments are rewritten. The node
    is killed, and the manifests from before the deletions are put back. Then `repair --backup`, and with `--accept-loss` if that asks for it.
    The control leaves the manifests alone.
Expected: The manifests are known for old copies, as docs/operate/damage.md says. Both databases show their 60 rows, or the repair says that deleted ones may show.
Got: Only the replaced segments are reported, as missing. The first is "taken from the backup", and 100 rows show. The second is given up, and no
    row shows. Both times "the bucket is sound", and the sweep then deletes the intact segments that hold the 60 rows.
Cause: crates/catalog/src/progress.rs, `is_behind`, compares only places in the stream, and a purge or a merge changes none.
    crates/shard/src/audit/repair.rs, `mend`, does not ask whether an unlisted segment has replaced the missing one, or a deletion was retired since.
Siblings: A copy from before a merge, such as that of a shard which has become idle.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from rig import command, count, flush, folder, kill, main_bucket, must, put_rows, said, small, start_on_empty_folders

with small("--flush-interval", "1s") as cluster, folder() as backups:
    bucket = main_bucket(cluster)
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    must(cluster, "backup", backups / "one")
    put_rows(cluster, "grid", 0, 100)
    flush(cluster)
    wait_for("the WAL to be trimmed", lambda: not bucket.slots())
    old, replaced = {key: bucket.get(key) for key in bucket.manifests()}, set(bucket.segments())
    for db in ("plant", "grid"):
        must(cluster, "delete", "--db", db, "t", "--stop", "2024-01-01T00:00:40Z")
    wait_for("the segments to be rewritten", lambda: not replaced & set(bucket.segments()), 120)
    wait_for("the deletions to be retired", lambda: said(cluster.command("catalog", "log")).count("RetireDeletes") >= 2, 120)
    kill(cluster)
    for key in [] if CONTROL else old:
        bucket.put(key, old[key])
    repair = command(cluster, "repair", "--backup", backups / "one")
    if repair.returncode:
        repair = command(cluster, "repair", "--backup", backups / "one", "--accept-loss")
    start_on_empty_folders(cluster)
    plant, grid = count(cluster, "plant"), count(cluster, "grid")
is_warned = "deleted" in said(repair) and plant == 100
conclude((plant != 60 and not is_warned) or grid != 60, f"of 60 rows each, {plant} show with a backup and {grid} without")
