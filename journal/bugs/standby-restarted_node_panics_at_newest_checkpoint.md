# A standby's node panicked when its checkpoint was at the newest entry

Found by an independent tester of the standby. `tests/bugs/standby/bug_restarted_node_panics_at_newest_checkpoint.py` shows it.

**How it showed.** Some seconds after each start, for as long as the primary was idle or lost.

**Cause.** A mirror did not read its checkpoint's own entry, and the periodic look at the bucket expected one.

**Fix.** A mirror reads it as any log does. If it is lost, the checks that need it fail by its name, and read it again each time.

**Cost.** One get at a start. 0.8.0 still has the bug, so commit an entry at the primary before rolling a standby back.

**Tests.** The script, with and without `--control`. `crates/log/tests/log/mirrors.rs`, with no primary, and with the entry lost too.
