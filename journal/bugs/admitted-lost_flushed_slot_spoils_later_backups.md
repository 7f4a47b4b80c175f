# A lost slot whose rows were flushed spoiled later backups

Found by an independent tester of backups and repairs. `tests/bugs/admitted/bug_lost_flushed_slot_spoils_later_backups.py` shows it.

**How it showed.** `restore --db` of another database waited for minutes, and failed.

**Cause.** [An earlier fix](admitted-young_cursor_is_too_old_after_lost_slot.md) kept the lost slot's place in its stream, so each backup lacked an object that it needed.

**Fix.** The slot leaves a gap in the past, and is trimmed like any other. See [the design](../noticing-losses-in-the-past.md).

**Tests.** The script, with and without `--control`. `tools/sim/tests/sim/feed.rs` and `crates/shard/tests/shard/lost_past.rs`.
