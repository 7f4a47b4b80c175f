# A stopped shard went on acknowledging writes

Script: `tests/bugs/known/bug_garbled_last_slot_stops_others.py`. An independent test of the documented exceptions showed it, before
this round's fixes.

After a garbled last slot, a shard's queries got 500, but for 1.5 s its writes still got 204 and could not be read. The writer hears
that a shard is set aside from its owner's next question, and it holds each question for up to 4 s.

The owner now sets the shard aside before the query fails, drops its waiting question, and asks anew. That costs one call. A write
that reaches the writer before that call does is still saved, and can be read once the shard is mended.

The first two attempts had the writer refuse by itself when it answered a fetch with a hole. That passed the script, but not the Rust
test, whose failure was at first blamed on a race with the report. In that test the lost slot's index survives, so only the owner finds
the loss, as with a damaged manifest or poisonous rows.

Tests: the script, and the last line of `the_loss_of_an_idle_streams_last_rows_is_noticed` in `crates/shard/tests/shard/streams.rs`.
