# A course by site is refused beside a check of plausibility

Script: `tests/bugs/answers/bug_course_by_site_refused_beside_plausibility_check.py`. Found by a tester of clients and SQL, by comparing with 0.8.0.

**How it showed.** `integral` by `site`, under `kw BETWEEN -rated AND rated`, got 400. 0.8.0 gave the right figure.

**Cause.** `is_looked_up` in `crates/sql/src/courses/trace.rs` takes the check for a band, though the join is by the primary key.
