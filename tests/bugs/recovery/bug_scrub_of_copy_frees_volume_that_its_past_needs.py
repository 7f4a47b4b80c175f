"""In a restored copy with a long history, a `delete --now` destroys the way back from an earlier delete that was offered a day's undo.

Kind: loss
Promise: PA16, "A segment stays while a restored database, or its past, lists it"; PA5, the copy outlives the source's final drop; PA8, `undo_until`
Takes: plain use
Shows: 3 runs of 3
Trigger: A database with a volume is restored, and the source is dropped with `--now`. In the copy one device is deleted by mistake, and an hour of another
    with `--now`. Once the past is scrubbed, the mistake is taken back on a node whose cache lacks the volume. In the control the source is kept.
Cause: `needed` (crates/shard/src/past/loans.rs:56) applies the stand-ins before it collects keys. That puts a volume's contents in its place if any of them
    has a stand-in (lists.rs:143), so the volume's own key is left out, and the janitor deletes it. But the copy's kept manifests still name only the volume,
    and every graft has to read it again (graft.rs:38).
Siblings: A restore of the copy to any time before the final delete fails in the same way. The source need not be dropped: it is enough that it has let go of
    the volume an undo window earlier. The undelete stays under way, so the table refuses other deletes.
"""

import subprocess
import time

from cluster import wait_for
from finding import CONTROL, conclude
from rig import base, compact, count, main_bucket, must, need, now_after_a_cut, said, small, start_on_empty_folders

with small() as cluster:
    bucket = main_bucket(cluster)
    rows, volume = base.fill_a_volume(cluster, "plant", bucket)
    must(cluster, "restore", "--db", "plant", "--at", now_after_a_cut(), "--as", "copy")
    if not CONTROL:
        must(cluster, "database", "drop", "plant", "--now")
    need("undoes that" in must(cluster, "delete", "--db", "copy", "t", "--tag", "id=d1"), "an offer to undo the delete")
    mistaken = rows - count(cluster, "copy")
    must(cluster, "delete", "--db", "copy", "t", "--tag", "id=d2", "--stop", "2024-01-01T01:00:00Z", "--now")
    left = count(cluster, "copy")
    compact(cluster)
    wait_for("the scrub", lambda: bool(bucket.keys("past/2/instead/")), 40)
    time.sleep(8)
    start_on_empty_folders(cluster)
    try:
        argv = [cluster.binary, "undelete", "--db", "copy", "t"]
        outcome = said(subprocess.run(argv, cwd=cluster.folder, capture_output=True, text=True, timeout=15))
    except subprocess.TimeoutExpired:
        outcome = "it had not ended after 15 s"
    back, is_gone = count(cluster, "copy") - left, volume not in bucket.keys("shard/")
conclude(back != mistaken, f"{back} of {mistaken} rows are back, and the volume is {'gone' if is_gone else 'there'}. undelete: {outcome}")
