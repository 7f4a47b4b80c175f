# A course missed a clock change within its grid

Script: `tests/bugs/answers/bug_course_misses_clock_change_within_its_grid.py`. Found by an independent tester of SQL's answers.

**How it showed.** Half an hour went to the wrong bucket.

**Cause.** The grid began at the buckets' origin, and the change was not on it.

**Fix.** Where the clocks change within the range, the grid has both.

**Tests.** The script.
