# An undelete brought expired rows back under a rollup

Found by an independent tester of the core. `tests/bugs/past/bug_undelete_brings_back_expired_rows_under_rollup.py` shows it.

**How it showed.** They had been deleted when their table got its first, longer period. 0.8.0 has it too.

**Cause.** The expired time is closed only if the table has rows there, and a scan sees no deleted ones.

**Attempts.** Closing after any delete would refuse the history of a table whose trial rows had been deleted.

**Fix.** The states before its deletes are looked at too.

**Cost.** That order reads one past state for each such delete. It goes by whole segments, and closes the time if it cannot tell soon enough.

**Tests.** The script.
