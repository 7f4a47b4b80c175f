# A course bridged ranges with fractions of a second

Script: `tests/bugs/answers/bug_course_bridges_ranges_with_fractions.py`. Found by an independent tester of SQL's answers.

**How it showed.** Two days gave the energy of three.

**Cause.** A condition on time that was not understood was taken to pick points.

**Fix.** Only one against single instants is. Any other gets 400. Exact periods would need a grid of uneven steps.

**Tests.** The script, and `crates/sql/tests/sql/historian.rs`.
