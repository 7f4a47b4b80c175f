# Gap filling missed bounds under `DISTINCT ON` and `unnest`

Script: `tests/bugs/answers/bug_gapfill_misses_bounds_under_distinct_on_and_unnest.py`. Found by an independent tester of SQL's answers.

**How it showed.** Ten hours gave two buckets.

**Cause.** The time was not followed through those steps.

**Fix.** It is, by its place in each.

**Tests.** The script.
