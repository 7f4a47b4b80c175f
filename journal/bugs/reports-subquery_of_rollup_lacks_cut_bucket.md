# A subquery of a rollup lacked a cut bucket

Script: `tests/bugs/reports/bug_subquery_of_rollup_lacks_cut_bucket.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** The highest daily peak was 5 where it is 900.

**Cause.** The search for a chart passed through steps that choose among its rows.

**Fix.** It stops at a named subquery, a condition, and a limit on rows that are ranked by a figure. Those get 400.

**Tests.** The script.
