# Way back lets the past fill the disk

Found by an independent tester of 0.9.0.

**How it showed.** After going back, the undo history no longer gives way, so it fills the store and writes are refused for up to a day.

**Cause, as the tester read it.** The lowering leaves the horizon at an entry of the higher level, where it always is once the upgrade has been finalized for an undo window, or the past has been shortened. `Janitor::floors` of 0.8.1 (crates/shard/src/past/janitor.rs) replays the catalog up to the horizon, and cannot. So `whole_pass` fails at its first `pass`, before it looks for a shortage, and nothing is shortened or deleted until the horizon has left that stretch by age. going-back.md admits only "twice its usual room". `--undo-space` is passed in the same way, without bound.

**Attempts.** None yet.

**Test.** `tests/bugs/levels/bug_way_back_lets_the_past_fill_the_disk.py`.
