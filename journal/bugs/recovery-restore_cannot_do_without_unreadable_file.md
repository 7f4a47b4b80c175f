# A restore could not do without an unreadable file

- **Found by** an independent tester of the fixes, a model.
- **How it showed:** the bucket never opened. It was never released.
- **Cause:** that of [its sibling](recovery-unreadable_file_of_backup_stops_restore.md).
- **Fix:** the same.
- **Cost:** none.
- **Test:** `tests/bugs/recovery/bug_restore_cannot_do_without_unreadable_file.py`.
