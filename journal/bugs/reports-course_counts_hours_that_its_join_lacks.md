# A course counted hours that its join lacks

Script: `tests/bugs/reports/bug_course_counts_hours_that_its_join_lacks.py`. Found by an independent tester of these fixes.

**How it showed.** 24 hours for 5.

**Cause.** Only points were checked against the periods.

**Fix.** Steps and states over such a join get 400, even if it has every hour. A line still bridges a missing period in which it has no point.

**Tests.** The script.
