# A lowering waited up to an undo window for final deletes to go off the record

Found by an independent tester of [seams](../seams.md), on real processes with the default undo window. No release had it.

**How it showed.** After `delete --has-tag --now`, or `retain --now` under a rollup and a final delete within the divided bucket, `upgrade lower` had not ended when it was stopped after 8 to 11 minutes, in four runs of four. The earlier tests had short windows.

**Causes.** The lowering waits until such a delete is off the record.

- Only the janitor's whole pass takes it off, which with a window of a day comes every 30 minutes.
- It stays while the past has a reel that began before it. The lowering moved the horizon just past the delete, so that reel could stay until the horizon moved by itself, a day later.
- With a seam, the past was given up anew at each later sealing of the rollup.

**Fix.** While a lowering waits for such a delete, the janitor makes a pass every 10 s or so, and after each gives up one more flush interval of the past. Sealings since the lowering began do not count.
No reel is deleted while the horizon is under six minutes old, since a feed's cursor lasts five.

**Cost.** Such a lowering takes six minutes if the delete was recent, and a flush interval for each further step.

**Tests.** `tests/bugs/past/bug_lowering_waits_for_old_final_deletes.py`, which ends on the real 0.8.1, and `a_lowering_does_not_wait_an_undo_window_for_final_deletes_and_keeps_young_cursors` in `tools/sim/tests/sim/past.rs`.
