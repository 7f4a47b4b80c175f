# Shared access log is torn by full disk

Found by an independent tester of 0.9.0.

**How it showed.** Two nodes share an access log whose disk was full for a moment, and one node's line of a change is joined to the other's torn line.

**Cause, as the tester read it.** crates/door/src/access_log/file.rs, `write_rest`, looks whether the file ends within a line only after a failure of its own.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_shared_access_log_is_torn_by_full_disk.py`.
