# Cordon cannot empty a node that cannot flush

Found by an independent tester of the fixes.

**How it showed.** One node lost its link to the segment store, filled its backlog and its memory, and refused writes. `cordon` gave up after two minutes, and the writes failed on beside two idle nodes. 0.9.0 moves the shard in 2 s.

**Cause, as the tester read it.** `Steward::prepare` in crates/cluster/src/steward/moves.rs needs a flush or a follower. The flush waits for the segment store. A follower has a quarter of the memory for rows, and an owner that refuses writes holds more, so it declines. The move is put off and planned anew for good. [The rule](../follow-first.md) takes the old owner to be serving meanwhile, and here it is not.

**Fix.** The flush passes `--segment-backlog` if the node is cordoned or draining, or has no memory left for a shard that is due home (`must_leave` in crates/shard/src/tiers.rs). The cordon then ends after 1 to 3 s, and the move is flushed like any other.
It needs no message, so it works below this release's level too.

Two other ways were given up unbuilt. An owner that answers "I cannot" leaves its successor a whole memory to replay. Letting every move's flush pass would void the bound in a long outage, since moves for balance can repeat.

**Cost.** The main bucket takes one node's unflushed rows more for each cordon or stop in an outage. A stand-in that cannot flush and still has memory keeps its shard if the home cannot follow it, so a roll stops and says so.

**Test.** `tests/bugs/moves/bug_cordon_cannot_empty_node_that_cannot_flush.py`. The exception for a stand-in has none.
