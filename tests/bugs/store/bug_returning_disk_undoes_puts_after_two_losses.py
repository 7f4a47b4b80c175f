"""After a second --accept-loss, from a snapshot older than the first, the disk that was given up comes back by itself and undoes every put and delete since.

Kind: loss
Promise: S1, S3, S6, docs/operate/store.md ("A disk that was given up and is used again later is filled anew from the others")
Takes: two accepted losses, and a volume that turns up again
Shows: always, at store level 2 and with no older binary. Release 0.5.0 holds, since the disk exits there
Trigger: Process 2's disk is copied. Processes 1 and 2 lose their groups' folders and get --accept-loss, and restarts then raise the terms. Later the store goes on from
    the copy and two empty folders, with --accept-loss again. 40 objects are put, and one is deleted. Then process 0 starts on its first disk, with no flag and its
    rosters in place. The control starts it on the disk that it has.
Expected: The old disk exits, or is filled anew.
Got: All three are ready. The 40 objects get 404 through each of them, and the deleted one is back.
Cause: crates/store/src/raft.rs, `in_era_after`, counts on from what is left, so both losses begin the same era. `hear` in peer/returning.rs then sees no loss, and the
    old disk wins the election by its later term.
Siblings: bug_returning_disk_undoes_puts_after_an_old_loss.py. With its rosters deleted the disk does as much, and did so before it could return by itself.
"""

from finding import CONTROL, conclude
from two_losses import after_two_losses

conclude(*after_two_losses(disk_returns=not CONTROL))
