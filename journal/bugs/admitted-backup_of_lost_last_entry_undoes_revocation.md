# A backup passed a log that had lost its last order

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_backup_of_lost_last_entry_undoes_revocation.py` shows it.

**Cause.** The copy was checked without the landmarks.

**Fix.** They are read before the copy begins, so all that they name must be in it, and its check goes by them. That covers the last slots of streams too.

**Tests.** The script, with and without `--control`.
