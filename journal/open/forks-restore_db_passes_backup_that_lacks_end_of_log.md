# Restore db passes backup that lacks end of log

Found by an independent tester of 0.9.0.

**How it showed.** `restore --db` exits with 0 from a backup whose index says that the log's end is lost, and brings back rows that were erased for good.

**Cause, as the tester read it.** `family::restore` in src/backup/family.rs never looks at `Index::gaps`. It relies on the node in its `Sandbox` to meet each gap as an unreadable key. But the gap of a lost end is named `catalog`, which no node asks for, and the sandbox has no landmarks, as a whole restore puts with `mark_ends`.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_restore_db_passes_backup_that_lacks_end_of_log.py`.
