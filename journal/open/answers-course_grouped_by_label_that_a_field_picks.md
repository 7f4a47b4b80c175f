# A course is grouped by a label that a field picks

Script: `tests/bugs/answers/bug_course_grouped_by_label_that_a_field_picks.py`. Found by a tester of clients and SQL, by trying siblings of a fixed bug.

**How it showed.** The energy of a day was doubled when it was grouped by a constant in the branches of a `UNION`, or by a register that a later table links. 0.8.0 has it too.

**Cause.** `classify` in `crates/sql/src/courses/trace.rs` takes both for keys that name a device.
