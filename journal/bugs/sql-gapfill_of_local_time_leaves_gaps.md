# Gap filling by local time left gaps

Script: `tests/bugs/sql/bug_gapfill_of_local_time_leaves_gaps.py`. Found by an independent test of the SQL fixes, during this round.

**How it showed.** From the first 02:30 in Oslo to the second 02:15, buckets of `to_local_time` were not filled. Release 0.5.0 filled them.

**Cause.** A fix of this round carries a query's bounds through functions that rise with their argument, and listed `to_local_time`, which
falls when the clocks go back. The two bounds then gave an empty range.

**Fix.** It is off the list.

**Cost.** As in 0.5.0, such buckets run from the first row to the last, unless the bounds are on the local time itself.

**Not built.** Bounds could be carried exactly, by also evaluating the function on both sides of each clock change within a day of an
end. That would also mend days added to a zoned time, which follow the same clock and are still on the list.

**Tests.** The script, with and without `--control`.
