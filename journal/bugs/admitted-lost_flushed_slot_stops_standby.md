# A lost slot whose rows were flushed stopped a standby

Found by an independent tester of backups and repairs. `tests/bugs/admitted/bug_lost_flushed_slot_stops_standby.py` shows it.

**How it showed.** The standby followed no database, though the primary had every row.

**Cause.** [An earlier fix](admitted-young_cursor_is_too_old_after_lost_slot.md) kept the lost slot's place in its stream, and a standby takes no cut without every slot that is not trimmed.

**Fix.** The slot leaves a gap in the past, and is trimmed like any other. See [the design](../noticing-losses-in-the-past.md).

**Tests.** The script, with and without `--control`. `tools/sim/tests/sim/feed.rs` and `crates/shard/tests/shard/lost_past.rs`.
