# Gap filling missed bounds by a date or a join

Script: `tests/bugs/answers/bug_gapfill_misses_bounds_by_date_or_join.py`. Found by an independent tester of SQL's answers, as a lead.

**How it showed.** Four days of eight.

**Cause.** Only comparisons of the time itself with a constant or a subquery were bounds, and only in inner joins.

**Fix.** The first time that passes a test of its date or bucket is found by bisection, which takes 65 evaluations. A column of a table of one row is read as a subquery. `ON` counts for the side that must match.

**Tests.** The script.
