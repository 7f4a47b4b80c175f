# Returning zone says ready before it reads its eviction

Found by an independent tester of 0.9.0.

**How it showed.** When a zone comes back, its evicted nodes turn `/ready` on, are sent requests, fail them, and turn it off again.

**Cause, as the tester read it.** `Node::is_ready` in crates/node/src/node.rs asks only `Membership::is_blind`, which ends with the first answer of the store to anything, such as a read of the heartbeat. The node has then not yet read the log, which holds its eviction.

**Attempts.** None yet.

**Test.** `tests/bugs/crowd/bug_returning_zone_says_ready_before_it_reads_its_eviction.py`.
