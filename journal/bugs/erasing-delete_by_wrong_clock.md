# One wrong clock made a DELETE erase the newest rows

Script: `tests/bugs/erasing/bug_delete_by_wrong_clock.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** `DELETE … WHERE time < now() - 5m` through a node that was 10 minutes ahead erased all 6 rows.

**Cause.** `now()` was the asked node's wall clock.

**Fix.** A statement that erases and names `now()` reads the cluster's time first, which costs one get. It uses the node's clock if the
store's is within 5 s, and otherwise the middle of those two and the cluster's count. If the two clocks have never agreed, it gets 503.

**Tests.** The script, and `the_present_survives_one_wrong_clock` in `crates/clock/src/sources.rs`.

**A wrong first guess.** The time that retention uses, `settled`, looked right. But it is only never late: for hours after a full stop it is
early, and `DELETE … WHERE time > now()` would then erase true readings.

**What is left.** If the node and the store share one wrong clock, as on one machine, `now()` is that clock. It cannot be told from a long
stop.
