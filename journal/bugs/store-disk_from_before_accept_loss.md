# A disk from before --accept-loss was believed

Script: `tests/bugs/store/bug_disk_from_before_accept_loss.py`. Found by an independent test of the blob store, before this round's fixes.

**How it showed.** The disk turned up after the loss had been accepted, and its process answered gets with other objects' bodies.

**Cause.** The group had used its log indexes again. `Log::has` took any index up to its checkpoint for the leader's entry, and chunks are
named by index.

**Fix.** A replica that accepts the loss of a majority raises its vote to the next multiple of 2^32, a new *era*. Every later entry thus has a
ballot that no lost disk has seen. A follower that is shown another entry at an index that it has committed answers with conflicts until it
gets a snapshot, and then drops the chunks whose entries differ between the two states. While its state is of an earlier era than its vote it
serves no chunk, and until it has recovered it reads from the others first. Leaders of any release send that snapshot, and no format changes.

**The design that lost.** The proposal was to jump the index as well. It was not built. Two processes accept the loss, each by itself, and the
second could jump from a state that the first and the good disk had already left behind, and so undo acknowledged puts. Raising a vote is
always safe.

**Limits.** A loss that 0.5.0 or earlier accepted began no era. Going on without single records begins one, but uses no index again, so an intact
disk that turns up afterwards is not noticed.

**Tests.** The script, and `a_log_from_before_an_accepted_loss_takes_nothing_but_a_snapshot` in `crates/store/src/group/races.rs`.
