"""After a second --accept-loss, from a snapshot older than the first, a given-up disk whose rosters are deleted undoes every put and delete since.

Kind: loss
Promise: S1, S3, S6, docs/operate/store.md ("A disk that was given up and is used again later is filled anew from the others")
Takes: two accepted losses, and a volume that is used again as docs/operate/store.md advises
Shows: always, at store level 2 and with no older binary
Trigger: Process 2's disk is copied. Processes 1 and 2 lose their groups' folders and get --accept-loss, and restarts then raise the terms. Later the store goes on from
    the copy and two empty folders, with --accept-loss again. 40 objects are put, and one is deleted. Then process 0 starts on its first disk, from which `roster`
    and `roster.copy` have been deleted. The control starts it on the disk that it has.
Expected: The old disk is filled anew.
Got: All three are ready. The 40 objects get 404, and the deleted one is back.
Cause: crates/store/src/raft.rs, `in_era_after`, counts on from what is left, so both losses begin the same era, and the old disk wins the election by its later term.
Siblings: bug_returning_disk_undoes_puts_after_two_losses.py, where the rosters stay and the disk exits.
"""

from finding import CONTROL, conclude
from two_losses import after_two_losses

conclude(*after_two_losses(disk_returns=not CONTROL, deletes_rosters=True))
