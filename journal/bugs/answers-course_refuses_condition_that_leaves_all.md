# A course refused a condition that leaves all

Script: `tests/bugs/answers/bug_course_refuses_condition_that_leaves_all.py`. Found by an independent tester of the fixes to courses.

**How it showed.** 400 under a dashboard's `'All' = 'All' OR …`. 0.8.0 was right.

**Cause.** A branch that did not name the field was dropped, even if it always held.

**Fix.** Such a condition is none. Nor is one on the rest of a register's key, and `<> ALL` is `NOT IN`.

**Tests.** The script.
