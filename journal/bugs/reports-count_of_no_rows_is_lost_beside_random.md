# A count of no rows was lost beside `random()`

Script: `tests/bugs/reports/bug_count_of_no_rows_is_lost_beside_random.py`. Found by the fixer, trying what an earlier fix had left to DataFusion.

**How it showed.** A device without alarms was missing.

**Cause.** A volatile `HAVING` kept the subquery from being rewritten.

**Fix.** Only a value that would be drawn twice does. Of nine forms with a further correlated subquery, all are refused and none is wrong.
