# A roll restarted its next node before the last had its shards back

Found by the builder of admission, with the utility mix on separate machines.

**How it showed.** The third restart of a roll failed 561,000 attempts. One starved machine carried the second node's shards, and was then given the third's.

**Cause.** A step ended when its nodes were ready. Their shards waited 20 s for a slow flush, in the steward's only loop, and the wave was then thrown away for one outdated move.

**Fix.** [The roll waits for the shards, and they come sooner](../moving-under-load.md).

**Cost.** A step under load is longer by what the homecoming outlasts the judge's windows. An idle one is longer by at most a poll of 0.2 s.

**Test.** `no_further_node_is_restarted_while_shards_are_due_home` in `tests/cluster/rolls.rs`, and `shards_come_home_without_waiting_for_another_owners_flush_or_for_a_move_that_is_outdated` in `crates/node/tests/membership/placement.rs`. There is no script, since it needs several machines.
