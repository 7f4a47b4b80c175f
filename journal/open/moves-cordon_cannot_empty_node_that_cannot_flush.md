# Cordon cannot empty a node that cannot flush

Found by an independent tester of the fixes.

**How it showed.** One node lost its link to the segment store, filled its backlog and its memory, and refused writes. `cordon` gave up after two minutes, and the writes failed on beside two idle nodes. 0.9.0 moves the shard in 2 s.

**Cause, as the tester read it.** `Steward::prepare` in crates/cluster/src/steward/moves.rs needs a flush or a follower. The flush waits for the segment store. A follower has a quarter of the memory for rows, and an owner that refuses writes holds more, so it declines. The move is put off and planned anew for good. [The rule](../follow-first.md) takes the old owner to be serving meanwhile, and here it is not.

**Attempts.** None yet.

**Test.** `tests/bugs/moves/bug_cordon_cannot_empty_node_that_cannot_flush.py`.
