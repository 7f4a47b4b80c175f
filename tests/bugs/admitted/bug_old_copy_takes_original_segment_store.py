"""`repair` pairs a two-tier copy that 0.5.0 restored with the original's segment store, whose rows a drop in the copy would then destroy.

Kind: loss
Promise: O7; O12, a repair "loses nothing without `--accept-loss`"
Takes: one lost object, and an operator's slip
Shows: always
Trigger: A restored copy lacks the note of its segment store, as one by 0.5.0 does. It loses its pairing, and is repaired with the original's
    `--segment-store`. In the control it has the note.
Cause: crates/blob/src/tiers/pairing.rs, `mend`, took any mark of the cluster where there was no note.
Siblings: backup/copy_takes_original_segment_store, which shows the drop.
"""

from finding import CONTROL, conclude
from proxy import minio
from rig import flush, folder, main_bucket, need, new_bucket, put_rows, small, tool

with minio() as gateway, folder() as place:
    far, copy, copy_far = (new_bucket(gateway) for _ in range(3))
    with small("--grace", "0s", segment_store=far) as cluster:
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        need(not tool("backup", place, *main_bucket(cluster).flags(), *far.flags("segment-store")).returncode, "a backup")
    need(not tool("restore", place, *copy.flags(), *copy_far.flags("segment-store")).returncode, "a restore")
    copy.delete("cluster/segment-store", *([] if CONTROL else ["segment-store"]))
    tool("repair", *copy.flags(), *far.flags("segment-store"))
    is_paired = "cluster/segment-store" in copy.keys("cluster/")
    need(is_paired or not tool("repair", "--accept-loss", *copy.flags(), *copy_far.flags("segment-store")).returncode, "a repair with the right store")
conclude(is_paired, f"the copy is paired with the original's segment store: {is_paired}")
