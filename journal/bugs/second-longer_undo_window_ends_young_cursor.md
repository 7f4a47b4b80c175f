# Longer undo window ends young cursor

Found by an independent tester of 0.9.0.

**How it showed.** A feed's cursor that is under a minute old gets 410 once the nodes have been restarted with a longer `--undo-window`.

**Cause.** `floors` in crates/past/src/janitor.rs keeps the reels from before the horizon for six minutes only while the window is shorter than that. With a longer one it goes by the horizon, which the short window had moved.

**Fix.** Reels stay while the horizon is under six minutes old, whatever has moved it, unless the store is short of room.

**Cost.** Up to six minutes more of reels.

**Test.** `tests/bugs/second/bug_longer_undo_window_ends_young_cursor.py`.
