# A course takes swapped devices for one history

Script: `tests/bugs/answers/bug_course_takes_swapped_devices_for_one_history.py`. Found by a tester of clients and SQL, by following a lead from reading.

**How it showed.** A view had one meter until 08:00 and another from then on. The first was stopped for 20 hours where 4 is right, and lacked ten minutes of energy. 0.8.0 has it too.

**Cause.** `are_seamless` in `crates/sql/src/courses/hidden.rs` compares only the ends of the branches, and not their devices.
