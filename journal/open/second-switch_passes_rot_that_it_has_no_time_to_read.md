# Switch passes rot that it has no time to read

Found by an independent tester of 0.9.0.

**How it showed.** A switch goes through with rotten segments at the standby if reading its bucket takes over 20 s, so queries that the old primary answered fail.

**Cause, as the tester read it.** `reread_for_switch` in crates/standby/src/mirror/reread.rs takes the end of its 20 s for success. Afterwards no site mends the new primary from the old.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_switch_passes_rot_that_it_has_no_time_to_read.py`.
