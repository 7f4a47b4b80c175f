# A rollup's chart by `date_trunc` was refused

Script: `tests/bugs/reports/bug_chart_of_rollup_by_date_trunc_is_refused.py`. Found by an independent tester of loaders, exports and
reports.

**How it showed.** It got 400 where the same by `date_bin` was answered.

**Cause.** Only `date_bin` and its kin narrowed a range that cuts a bucket.

**Fix.** `date_trunc` does too, by the table of units that zoned times use. `date_part` makes no buckets, so it is still refused.

**Tests.** The script.
