# The loss of a stream's last slot went unnoticed

Script: `tests/bugs/known/bug_last_slot_lost_unnoticed.py`. The documents of 0.5.0 excused it, and an independent test of those
exceptions showed it, before this round's fixes. [The family](backup-writes_vanish_after_flushed_slots_are_lost.md).

**How it showed.** A node idled for 12 s and was killed, and its last slot was removed. Queries gave 19 of 20 rows with 200, and
`verify` passed.

**Cause.** Only a later slot says that a slot has settled.

**Fix.** A writer that has put nothing for 5 s puts one slot without rows, unless all before it are trimmed. It is an ordinary slot
that every release reads. It says that the last one settled, and repeats its index, so a loss stops only the shards that had rows there.

**Cost.** One more put for each pause of 5 s, so at most 12 a minute for each stream.

**What is left.** If the writer dies within those 5 s, and its last slot is lost before the seal, nothing names that slot. To close
that, every acknowledgement would have to wait for a second object, and the loss of both would be as silent.

**Tests.** The script, and `the_loss_of_an_idle_streams_last_rows_is_noticed` in `crates/shard/tests/shard/streams.rs`. Two tests count
the slots that an idle stream keeps, and now count the blank one too: `a_shard_without_an_owner_holds_the_floor` there, and
`slots_are_deleted_only_below_the_committed_floor` in the simulation. Both still demand an exact number.
