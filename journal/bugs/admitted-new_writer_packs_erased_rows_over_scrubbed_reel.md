# A new writer packed erased rows over a scrubbed reel

Found by an independent tester of backups and repairs. `tests/bugs/admitted/bug_new_writer_packs_erased_rows_over_scrubbed_reel.py` shows it.

**How it showed.** After a restart, a row that was deleted with `--now` was in the bucket again.

**Cause.** [An earlier fix](admitted-young_cursor_is_too_old_after_lost_slot.md) kept the lost slot's place in its stream, so a new writer packed the later slots again. The scrub had seen that key.

**Fix.** The slot leaves a gap in the past, and is trimmed like any other. See [the design](../noticing-losses-in-the-past.md).
The scrub now remembers a reel by its ETag, so it also reads one again that a paused writer or an operator has put.

**Tests.** The script, with and without `--control`. `tools/sim/tests/sim/feed.rs` and `crates/shard/tests/shard/lost_past.rs`.
