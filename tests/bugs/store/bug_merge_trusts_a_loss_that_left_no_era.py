"""After --accept-loss of the root group, old values on a group that went back under 0.5.0 replace the last ones.

Kind: loss
Promise: S1, S5
Takes: rare faults
Shows: in no release; always with a merge that trusts a checked map over the dates
Trigger: All clocks agree. Keys move from the second ring to the first, and are overwritten. A disk of the first ring is copied. The second ring goes
    on from a disk from before the move, with --accept-loss on 0.5.0, and then takes part in a move. The first ring goes on from its copy, with
    --accept-loss. In the control the first ring loses nothing.
Expected: The last values stay, since the copy has them.
Got: The keys that had moved have their first values again.
Cause: A loss that 0.5.0 accepts begins no era, so the second ring looks like one that has had the keys by a later move. Only the dates tell.
Note: The mirror image of store/merge_loses_a_key_that_was_deleted_and_put_again, which no fix may break.
"""

from finding import CONTROL, conclude
from rig import go_back, start_all, store, tally, unreadable
from stored import unpack

with store() as processes:
    saved = dict.fromkeys(unpack("0.5.0-store-went-back", processes.folder)["keys"], b"second")
    start_all(processes.add("---+---"))
    if not CONTROL:
        go_back(processes.all[:3], processes.folder / "late")
    bad = unreadable(processes[0], saved, 30)
conclude(bool(bad), f"of {len(saved)} keys whose last values were on the disk that was left, {tally(bad)}")
