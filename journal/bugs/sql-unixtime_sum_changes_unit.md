# A time cast to a number changed its unit

Script: `tests/bugs/sql/bug_unixtime_sum_changes_unit.py`. Found by an independent test of this round's fixes. It came with the fix of
[sql-unixtime_drops_added_fraction](sql-unixtime_drops_added_fraction.md), and was in no release.

**How it showed.** `(from_unixtime(x) + n * interval '1 second')::bigint` was nanoseconds for seconds, and `date_bin('1 hour',
from_unixtime(x))::bigint` the reverse.

**Cause.** The time was widened beside any interval that was no literal. And reading a quoted width early kept coercion from widening the
time, as it used to.

**Fix.** Whole multiples and sums of whole seconds widen nothing. Where a time is widened and then cast to a number in the same expression,
it is narrowed first. A quoted width takes the time to nanoseconds.

A sum that may have a fraction, and is cast only after it has passed through a subquery's column, counts nanoseconds.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
