"""If a manifest of old data is lost with all segments that are newer than a backup, `repair --backup` puts back its copy, and calls the bucket sound.

Kind: loss
Promise: O8, "What is missing is an error"; a backup's manifest is "put back, unless anything shows that the shard has changed since" (docs/operate/damage.md)
Takes: the loss of a manifest and of every segment that its shard wrote after a backup, for a shard that only a release before 0.7.0 has flushed
Shows: always
Trigger: 0.6.0 flushed 100 rows, was backed up, and flushed 100 more. This release opens that and raises the level, and is killed. The manifest and the later segment are lost.
    The control is backed up again first. Either way the shard must then go on, through a deletion and a restart.
Cause: `current_manifest` in crates/repair/src/copies.rs knew of later changes only by the catalog, in which that release noted no flush, and by the segments.
Siblings: bug_old_manifest_outlasts_a_roll.py
"""

import time

from finding import CONTROL, conclude
from rig import command, count, kill, listed, main_bucket, must, need, starts, stop, until
from stored import stored

with stored("0.6.0-flushed-after-a-backup") as (cluster, _):
    bucket, place, argv = main_bucket(cluster), cluster.folder / "backup", cluster.nodes[0].entry["argv"]
    need(starts(cluster), "a start")
    must(cluster, "upgrade", "finalize")
    time.sleep(4)
    need(count(cluster, "plant") == 200, "all rows")
    kill(cluster)
    argv[argv.index("--flush-interval") + 1] = "1s"
    lost = [key for key in bucket.keys("shard/1/") if key.endswith("/manifest") or not (place / "objects" / key).exists()]
    if CONTROL:
        must(cluster, "backup", place)
    bucket.delete(*lost)
    is_called_sound = not command(cluster, "repair", "--backup", place).returncode
    need(is_called_sound or not CONTROL, "the control's repair")
    must(cluster, "repair", "--backup", place, "--accept-loss")
    need(starts(cluster), "a start after the repair")
    rows, segments = count(cluster, "plant"), listed(cluster, "plant")
    need(rows, "a shard that serves")
    must(cluster, "delete", "--db", "plant", "t", "--stop", "2024-01-01T00:00:10Z")
    need(until(lambda: listed(cluster, "plant") != segments, 90), "a rewrite")
    stop(cluster)
    need(starts(cluster) and count(cluster, "plant") == rows - 10, "a shard that goes on")
conclude(is_called_sound and rows != 200, f"a repair without --accept-loss succeeds: {is_called_sound}; a query gives {rows} of 200 rows")
