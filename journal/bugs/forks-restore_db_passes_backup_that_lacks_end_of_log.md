# Restore db passes backup that lacks end of log

Found by an independent tester of 0.9.0.

**How it showed.** `restore --db` exits with 0 from a backup whose index says that the log's end is lost, and brings back rows that were erased for good.

**Cause.** `family::restore` in src/backup/family.rs never looks at `Index::gaps`. It relies on the node in its `Sandbox` to meet each gap as an unreadable key. But the gap of a lost end is named `catalog`, which no node asks for, and the sandbox has no landmarks, as a whole restore puts with `mark_ends`.

**Fix.** `restore --db` names a gap in the backup's catalog among what the copy would lack, so it needs `--accept-loss` and exits with 1. Other gaps are keys, which its node meets by itself.

**Cost.** Such a backup needs the flag also where the damaged entries did not concern that database.

**Test.** `tests/bugs/forks/bug_restore_db_passes_backup_that_lacks_end_of_log.py`.
