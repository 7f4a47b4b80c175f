# Long load is in no log after a crash

Found by an independent tester of 0.9.0.

**How it showed.** A load that has been saving rows since before the last minute has no line in the access log if its node is killed.

**Cause, as the tester read it.** crates/door/src/load/mod.rs saves each frame with `address: None`, which keeps it out of the minute's counts, since the load has a line of its own. That is written only when the load ends, which may be many minutes later.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_long_load_is_in_no_log_after_a_crash.py`.
