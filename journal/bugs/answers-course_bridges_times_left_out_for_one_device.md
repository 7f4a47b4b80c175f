# A course bridged times that were left out for one device

Script: `tests/bugs/answers/bug_course_bridges_times_left_out_for_one_device.py`. Found by an independent tester of SQL's answers.

**How it showed.** An outage of 12 hours was counted.

**Cause.** A condition on time and a tag was refused only if it bounded the time of all rows.

**Fix.** It gets 400, like every condition on time whose edges are unknown.

**Tests.** The script, and `crates/sql/tests/sql/historian.rs`.
