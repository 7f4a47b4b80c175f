# Roll stops a node that still has shards

Found by the reviewer of 0.9.0, from the code.

**How it showed.** A roll ran its command while the node had all its shards. If they could not move within 90 s, the node left as in a crash and the roll went on.

**Cause.** The moves were left to the node's drain, which cannot be called off.

**Fix.** The roll [cordons the node first](../follow-first.md#the-roll), and notes that in its stored state, so that the next roll or `upgrade resume roll` ends the cordon of one that was killed.

**Cost.** Four more entries in the catalog for each node, and the cordon's two lines in the audit trail. `/ready` is off from the cordon on, and the grace time follows the moves instead of running beside them.

**Test.** `tests/bugs/moves/bug_roll_stops_a_node_that_still_has_shards.py`.
