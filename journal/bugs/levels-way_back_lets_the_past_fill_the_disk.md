# Way back lets the past fill the disk

Found by an independent tester of 0.9.0.

**How it showed.** After going back, the undo history no longer gives way, so it fills the store and writes are refused for up to a day.

**Cause.** The lowering leaves the horizon at an entry of the higher level, where it always is once the upgrade has been finalized for an undo window, or the past has been shortened. `Janitor::floors` of 0.8.1 (crates/shard/src/past/janitor.rs) replays the catalog up to the horizon, and cannot. So `whole_pass` fails at its first `pass`, before it looks for a shortage, and nothing is shortened or deleted until the horizon has left that stretch by age. going-back.md admits only "twice its usual room". `--undo-space` is passed in the same way, without bound.

**Fix.** Before the coordinator stores the anchor that lets the older release join, it counts the past. If that has been short of room, or a window's growth at its present rate would pass the store's room or `--undo-space`, all of it is given up. `upgrade lower` says so first.

**Attempts that failed.** An anchor in the older form at the horizon does not help, by 0.8.1's code: its first shortening moves the horizon to an entry that it must replay to. A false anchor that stood for the whole stretch would have been believed by its restores.

**Cost.** Such a cluster loses its undo history at a lowering, with the deletes that could still be undone. It is an estimate: a load that grows after going back can still fill the store.

**Test.** `tests/bugs/levels/bug_way_back_lets_the_past_fill_the_disk.py`.
