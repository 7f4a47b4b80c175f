# A course of labelled devices with limits of their own is refused

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_course_of_labelled_devices_with_own_limits_is_refused.py`.

`increase` by a label gets 400 over a `UNION` of two devices that each have a plausibility limit. 0.8.0 answers it rightly.

`labels_by_field` in `crates/sql/src/courses/branches.rs` does not look whether tags already keep the branches apart.
