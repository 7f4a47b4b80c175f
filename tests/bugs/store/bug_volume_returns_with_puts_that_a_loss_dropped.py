"""A volume takes its index back though an accepted loss has dropped a put that it holds, and the key's value then depends on who leads.

Kind: wrong
Promise: S1. The disk returns only if "no accepted loss has dropped anything that it holds. Otherwise it exits" (docs/operate/store.md).
Takes: rare faults
Shows: always. Under 0.8.0 the volume exits.
Trigger: A key is replaced. Process 1 restarts without its volume. All are killed, the put's record is damaged in the three folders in use, and the loss
    is accepted. The volume is put back, and the other processes are stopped in turn. The control damages nothing.
Got: All three are ready. With no put in between, gets have the old value, then the new one while process 1 leads, and then the old one again.
Cause: crates/store/src/group/mending.rs, `state_despite_gaps`, keeps the IDs of the entries that it leaves out. So `is_merely_old` in returning.rs finds
    the volume's last entry in the others' state, and Raft appends to a replica whose state differs from the leader's.
Siblings: If the volume lacks later entries it gets a snapshot, which frees the only copy of the put. By the code, a plain snapshot of a disk from before
    such a loss differs from the others too.
"""

from finding import conclude
from gaps import values_after_a_gap

values = values_after_a_gap(is_replaced=True)
conclude(len(set(values)) > 1, f"with no put in between, the key has {values}")
