# Stop of a node that cannot flush takes 100 s

Found by an independent tester of the fixes, as a sibling of [the cordon that could not empty such a node](moves-cordon_cannot_empty_node_that_cannot_flush.md).

**How it showed.** Before the upgrade was finalized, a node with a full `--segment-backlog` took 100 s to stop, and ended as a crash. 0.9.0 takes 2 s.

**Cause.** Nobody follows at that level, so a move needs its flush, and that waited for the segment store.

**Fix and cost.** The same as there. The stop takes 4 s, of which 3 are its grace time.

**Test.** `tests/bugs/moves/bug_stop_of_node_that_cannot_flush_takes_100_s.py`.
