# A young cursor got 410 after a lost slot

Found by the history checker and the simulation. `tests/bugs/admitted/bug_young_cursor_is_too_old_after_lost_slot.py` shows it.

**How it showed.** No object was named, and `verify` passed. The simulation had been made to excuse it.

**Cause.** The writer trimmed a slot that it could not pack, and the gap read as expired.

**Fix.** The slot keeps its place. The feed and `verify` name it, and the cursor goes on once it is back. The simulation's excuse is gone. See [the
design](../noticing-losses-in-the-past.md).

**Cost.** Until it is repaired or has expired, backups report it too. A lowering lets it go.

**Tests.** The script, with and without `--control`. `tools/sim/tests/sim/feed.rs`.
