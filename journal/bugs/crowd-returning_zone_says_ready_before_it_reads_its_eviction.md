# Returning zone says ready before it reads its eviction

Found by an independent tester of 0.9.0.

**How it showed.** When a zone comes back, its evicted nodes turn `/ready` on, are sent requests, fail them, and turn it off again.

**Cause, as the tester read it.** `Node::is_ready` in crates/node/src/node.rs asks only `Membership::is_blind`, which ends with the first answer of the store to anything, such as a read of the heartbeat. The node has then not yet read the log, which holds its eviction.

**Fix.** A node notes every 0.4 s that it has had the store all along (crates/cluster/src/current.rs). Once that note is 2.4 s old, by an outage or a pause, only a read of the log's tail renews it, and `/ready` goes by it.
Having `/ready` itself read the tail would be simpler, but costs an idle cluster a get for each node every few seconds.

**Cost.** One more timer on the shared beat. A node whose event loop stalls for 2 s is unready until it has read the tail. One that is evicted after a shorter pause can still be ready for the moment until it reads that.

**Test.** `tests/bugs/crowd/bug_returning_zone_says_ready_before_it_reads_its_eviction.py`. `a_node_that_wakes_is_not_ready_before_it_has_read_its_eviction` in the simulation has the pause.
