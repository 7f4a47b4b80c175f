# A lowering never ended after a late graft

Found by an independent tester of rolls, by reading. It has no script: the lowering must begin between a restore's commit and its shard's work.

**How it showed.** "A database that shares segments" was left for good.

**Cause.** The copy's shard was empty when it was looked at, and counted as done. It listed the borrowed segments afterwards.

**Fix.** A shard is not done while it has a restore to carry out.

**Tests.** `a_lowering_that_begins_before_a_restore_is_carried_out_ends_all_the_same` in `crates/shard/tests/shard/restores.rs`, which failed before.
