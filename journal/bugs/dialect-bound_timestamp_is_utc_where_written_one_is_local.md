# Bound timestamp is utc where written one is local

Found by an independent tester of 0.9.0.

**How it showed.** Beside `AT TIME ZONE` of an instant, a bound or cast timestamp is read in UTC and the same one in quotes locally, so drivers disagree by the offset.

**Cause.** A bound time without a zone counted as one in UTC, and its text as a written one.

**Fix.** Both are written ones.

**Cost.** Beside `AT TIME ZONE` of an instant, and at the other end of a range from a date, such a parameter is now local.

**Test.** `tests/bugs/dialect/bug_bound_timestamp_is_utc_where_written_one_is_local.py`.
