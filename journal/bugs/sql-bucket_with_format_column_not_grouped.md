# A bucket that a column formats was not grouped

Script: `tests/bugs/sql/bug_bucket_with_format_column_not_grouped.py`. Found by an independent test of this round's fixes. It came with the
fix of [sql-group_by_time_misses_bucket](sql-group_by_time_misses_bucket.md), and was in no release.

**How it showed.** `to_char(date_bin(…), pattern) AS time … GROUP BY time` gave a row for each reading.

**Cause.** An expression with any column beside its bucket was taken for no bucket.

**Fix.** Columns in the pattern of `to_char` and the zone of `tz` do not count. `grouping(time)` under `ROLLUP (time)` of a bucket was not
looked at.

**Tests.** The script.
