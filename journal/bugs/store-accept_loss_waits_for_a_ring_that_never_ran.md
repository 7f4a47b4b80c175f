# --accept-loss waited for a ring that never ran

Script: `tests/bugs/store/bug_accept_loss_waits_for_a_ring_that_never_ran.py`, which is the test. Found by an independent test of the store's fixes. It was a regression of
[the fix that makes the map again](store-accept_loss_of_the_root_hides_other_groups.md), and was never released.

**How it showed.** Every key outside `catalog/` got 503 for good, after a growth had been given up and a loss was accepted later.

**Cause.** The map waited for every group in the leader's roster. A roster keeps a ring that its own `--peers` once named, or that 0.5.0 adopted.

**Fix.** The map leaves out groups none of whose processes is known to have joined. Snapshots leave them out
too, and already check that they have every group that has been given keys.

**Cost.** The last rings in the leader's present `--peers` are still waited for. The disks that knew of their start may be the lost ones, and going
on would hide their keys for good. `/ready` names `--peers`, and taking the ring out of it ends the wait.

**A wrong turn.** The first build also waited for every group in the map. But a store that is full can place a directory on a ring that never ran.

**Not built.** Removing such a ring from the stored roster: the seating may name its processes.
