# A restore hung when a lowering began

Found by an independent tester of fleets. `tests/bugs/fleet/bug_restore_hangs_when_lowering_begins.py` shows it.

**How it showed.** It was answered only after a write to its database.

**Cause.** One `None` meant both a closed stream and a lowering, so a live stream was read without end.

**Fix.** The writer is asked until the committed level falls. The restore is then refused at its commit, for the level. See [the
design](../grafts-and-shared-segments.md).

**Cost.** None.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/grafts.rs`.
