"""For a lost volume of a restored copy, `repair` gives up all the segments that it listed, though they are intact in the bucket, and calls the bucket sound.

Kind: loss
Promise: O12, with `--accept-loss` "it keeps intact parts"; O9, "Damage costs only what it holds"; docs/operate/damage.md, a volume is "replaced by the segments that it
    may have listed"
Takes: damage to the store: one lost object, which holds no rows
Shows: 3 runs of 3
Trigger: A database with a volume is restored, and the source is dropped. The volume is then lost, and repaired with `--accept-loss`. The control drops the
    copy and keeps the source, and the same repair loses nothing.
Cause: `contents` (crates/shard/src/audit/rebuild.rs:265) has `find_parts` look only in the folders of the copy's own shards, and the segments lie in the
    source's. So nothing takes the volume's place. The only doubt that is printed is the control's too, about segments that were lost together with it.
Siblings: By reading, a volume that the copy has bound itself from shared segments, as after any delete in it, and which is newer than the backup. Once the
    copy's past has let go of those segments, the janitor deletes them. docs/use/past.md makes an exception only for a copy's manifest.
"""

import time

from finding import CONTROL, conclude
from rig import base, command, count, main_bucket, must, now_after_a_cut, said, small, start_on_empty_folders, stop

kept, dropped = ("plant", "copy") if CONTROL else ("copy", "plant")
with small() as cluster:
    bucket = main_bucket(cluster)
    rows, volume = base.fill_a_volume(cluster, "plant", bucket)
    must(cluster, "restore", "--db", "plant", "--at", now_after_a_cut(), "--as", "copy")
    must(cluster, "database", "drop", dropped, "--now")
    time.sleep(1)
    stop(cluster)
    bucket.delete(volume)
    repair = command(cluster, "repair", "--accept-loss")
    start_on_empty_folders(cluster)
    found = count(cluster, kept)
conclude(found != rows, f"{kept} has {found} of {rows} rows. repair exits with {repair.returncode}: {' '.join(said(repair).split())}")
