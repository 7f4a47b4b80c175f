# A priced course with every period is refused

Script: `tests/bugs/answers/bug_priced_course_with_every_period_is_refused.py`. Found by an independent tester of the fixes.

**How it shows.** `integral(kw * price)` gets 400 if another site's prices begin later, if the period comes from `to_unixtime`, or if a day as text is joined to a date. 0.8.0 answers.

**Cause.** crates/sql/src/courses/timetable.rs wants an hour for all sites, and covered.rs finds no grid in arithmetic on seconds. The third is an internal error about a key with a cast.
