# A backup passed a lost slot that a landmark named

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_backup_passes_lost_slot_that_landmark_names.py` shows it.

**Cause.** The copy was checked without the landmarks.

**Fix.** As for [a lost entry](admitted-backup_of_lost_last_entry_undoes_revocation.md).

**Tests.** The script, with and without `--control`.
