# A course counts hours that its join lacks

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_course_counts_hours_that_its_join_lacks.py`.

A state that is joined to the hours 0 to 4 lasts 24 hours if its device sends no point in the others. 0.8.0 has this too.

`crates/sql/src/courses/covered.rs` checks the points, and not the time between or after them.
