# An estimated percentile ignored its `FILTER`

Script: `tests/bugs/answers/bug_estimated_percentile_ignores_filter.py`. Found by an independent tester of SQL's answers.

**How it showed.** The median while running was that of all rows.

**Cause.** The owners were asked for a sketch of the bare value.

**Fix.** Such a call is computed from rows, as in 0.7.0.

**Tests.** The script, and `filters_of_calls_and_branches_without_rows`.
