# `ORDER BY time DESC` with `SLIMIT` ran out of memory

Script: `tests/bugs/influxql/bug_newest_first_with_slimit_runs_out_of_memory.py`. Found by an independent test of the fixes to InfluxQL, after this round's first fixes.

**How it showed.** A statement over 2 million rows got 400, even with `SLIMIT 1`. 0.5.0 answered it.

**Cause.** The fix for `slimit_picks_other_series` needs all series beforehand, and got them by holding all rows. That was accepted as a
cost, wrongly: the slices are planned from a count that already lists every series.

**Fix.** The series to show are chosen from that list, and the rows are read in slices again. Series that are not shown are still read.

**Tests.** The script, and `bug_slimit_picks_other_series.py`.
