"""A snapshot of a disk keeps a put that an accepted loss has dropped, and the key's value then depends on who leads.

Kind: wrong
Promise: "Each key is linearizable" (docs/operate/store.md).
Takes: rare faults
Shows: always. 0.8.0 has it too.
Trigger: A key is replaced, and the disk of process 1 is copied. The put's record is damaged on all three disks, and the loss is accepted. Process 1
    starts on the copy. The control damages nothing.
Cause: crates/store/src/group/mending.rs, `state_despite_gaps`, ends at the ID that the whole log had, so the copy is sent only later entries.
Siblings: bug_volume_returns_with_puts_that_a_loss_dropped.py
"""

from finding import conclude
from gaps import values_after_a_gap

values = values_after_a_gap(is_replaced=False)
conclude(len(set(values)) > 1, f"with no put in between, the key has {values}")
