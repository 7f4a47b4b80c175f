# Lowering ends young cursors

Found by an independent tester of 0.9.0.

**How it showed.** A lowering that gives up some of the undo history ends the feed's cursors within seconds, also those of other databases.

**Cause.** crates/past/src/give_up.rs moves the horizon to the present. `Janitor::floors` in janitor.rs keeps the reels of the last six minutes only if the undo *window* is shorter than that, so with the default window they go with the horizon at the next pass.

**Fix.** Reels stay while the horizon is under six minutes old, whatever has moved it, unless the store is short of room.

**Cost.** Up to six minutes more of reels. 0.8.1 goes by the horizon alone, so going back within five minutes of such a delete still ends the cursors from before it.

**Test.** `tests/bugs/levels/bug_lowering_ends_young_cursors.py`.
