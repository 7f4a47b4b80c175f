# A lost slot kept other databases' erased rows

Found by an independent tester of backups and repairs. `tests/bugs/admitted/bug_lost_flushed_slot_keeps_erased_rows_of_others.py` shows it.

**How it showed.** A row that was deleted with `--now` stayed in `wal/`, and went into new backups.

**Cause.** [An earlier fix](admitted-young_cursor_is_too_old_after_lost_slot.md) kept the lost slot's place in its stream, and with it the slots that repeat its index. No scrub reaches a slot.

**Fix.** The slot leaves a gap in the past, and is trimmed like any other. See [the design](../noticing-losses-in-the-past.md).

**Tests.** The script, with and without `--control`. `tools/sim/tests/sim/feed.rs` and `crates/shard/tests/shard/lost_past.rs`.
