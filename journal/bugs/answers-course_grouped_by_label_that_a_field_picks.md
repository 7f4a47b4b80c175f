# A course was grouped by a label that a field picks

Script: `tests/bugs/answers/bug_course_grouped_by_label_that_a_field_picks.py`. Found by an independent tester of the fixes to courses.

**How it showed.** Each state got the energy of the whole day.

**Cause.** A constant in a branch passed for a device, and so did a register that only a third table ties to a field.

**Fix.** Both count as fields. Branches do so if they test one field of one table differently, which leaves unions of phases or of tables answered.

**Tests.** The script.
