# Closing a moved bucket hid a lost entry

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_close_of_moved_bucket_hides_lost_entry.py` shows it.

**Cause.** The close added its evictions without the check that a start makes, so they took the number of a lost entry. It was never released.

**Fix.** Both now call `Files::require_whole`. A bucket that fails it is not closed, and the backup reports the loss.

**Tests.** The script, with and without `--control`.
