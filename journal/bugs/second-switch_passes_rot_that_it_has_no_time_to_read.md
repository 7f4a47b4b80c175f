# Switch passes rot that it has no time to read

Found by an independent tester of 0.9.0.

**How it showed.** A switch goes through with rotten segments at the standby if reading its bucket takes over 20 s, so queries that the old primary answered fail.

**Cause, as the tester read it.** `reread_for_switch` in crates/standby/src/mirror/reread.rs takes the end of its 20 s for success. Afterwards no site mends the new primary from the old.

**Fix.** A primary that meets a damaged segment fetches a standby's copy, checks it and puts it back. A switch cannot read a large bucket first.

**Cost.** Queries of that segment fail for some seconds. It needs the old site to run as a standby, and does not cover manifests or volumes.

**Test.** `tests/bugs/second/bug_switch_passes_rot_that_it_has_no_time_to_read.py`.
