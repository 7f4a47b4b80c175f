# A course was grouped by a field that was looked up

Script: `tests/bugs/answers/bug_course_grouped_by_looked_up_field.py`. Found by an independent tester of SQL's answers.

**How it showed.** A rise of 1,440 was 1,440 in one mode and 1,380 in the other.

**Cause.** Any key from the other side of a join named a device.

**Fix.** It counts as a field if a field finds its row: by `ON`, `USING` or `WHERE`, by a subquery, or by `unnest`.

**Tests.** The script, and `crates/sql/tests/sql/historian.rs`.
