# `GROUP BY time` missed many forms of a bucket named `time`

Script: `tests/bugs/sql/bug_group_by_time_misses_bucket.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** Two days of hourly readings gave 48 rows, with ROLLUP or `extract(epoch FROM date_bin(…))`.

**Cause.** The rule knew only bare keys, and a list of forms.

**Fix.** `parse/names.rs` now takes for a bucket any expression without aggregates whose columns all lie inside a bucket function or a cast
to a date. It looks into parentheses and grouping sets, where it copies the expression, within the budget for copies. `HAVING time > …`
beside such a bucket is still refused.

**Tests.** The script.

This fix was itself corrected: see [sql-bucket_with_format_column_not_grouped](sql-bucket_with_format_column_not_grouped.md).
