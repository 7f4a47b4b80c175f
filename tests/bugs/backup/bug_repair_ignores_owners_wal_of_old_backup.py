"""A repair gives up rows that a backup of release 0.3.0 has in an owner's WAL.

Kind: loss
Promise: O12, P6, B1
Takes: damaged object
Shows: always
Trigger: 0.3.0 backs up a cluster with unflushed rows. This release opens that bucket and flushes them, and the new segments are lost.
    Then `repair --backup --accept-loss`. The control loses nothing.
Expected: the answers that 0.3.0 gave, as a restore of the same backup gives them.
Got: only the rows that 0.3.0 had flushed.
Cause: crates/shard/src/audit/unflushed.rs replays the backup's streams, and not the logs that its manifest lists.
Siblings: bug_repair_ignores_rows_in_wal_of_backup.py
"""

from pathlib import Path

from cluster import wait_for
from finding import CONTROL, conclude
from rig import ask, flush, kill, main_bucket, need, start_on_empty_folders, tool
from stored import stored

with stored("backup-0.3.0") as (cluster, notes):
    bucket, place = main_bucket(cluster), cluster.folder / "backup"
    for path in filter(Path.is_file, (place / "objects").rglob("*")):
        bucket.put(str(path.relative_to(place / "objects")), path.read_bytes())

    def wrong() -> int:
        return sum(ask(cluster, it["database"], it["sql"]) != it["rows"] for it in notes["answers"])

    start_on_empty_folders(cluster)
    need(not wrong(), "the answers before the loss")
    flush(cluster)
    wait_for("a new segment in each shard", lambda: len(bucket.segments()) >= len(bucket.manifests()))
    kill(cluster)
    if not CONTROL:
        bucket.delete(*bucket.segments())
    need(not tool("repair", "--backup", place, "--accept-loss", *bucket.flags()).returncode, "the repair")
    start_on_empty_folders(cluster)
    count = wrong()
conclude(count > 0, f"{count} of {len(notes['answers'])} databases answer otherwise than at the time of the backup")
