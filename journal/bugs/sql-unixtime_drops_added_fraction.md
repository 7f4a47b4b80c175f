# A fraction added to `from_unixtime` was dropped

Script: `tests/bugs/sql/bug_unixtime_drops_added_fraction.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** A range of 200 ms around an event had the wrong rows.

**Cause.** Arrow cuts a sum to the unit of its time.

**Fix.** `times::finer_unit` casts the time to nanoseconds, unless the interval is plainly whole seconds. Likewise for the width of
`date_bin`.

**Tests.** The script.

This fix was itself corrected: see [sql-unixtime_sum_changes_unit](sql-unixtime_sum_changes_unit.md).
