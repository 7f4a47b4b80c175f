# An undone delete took the rows of a slot that was sealed over

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_undone_delete_takes_rows_of_sealed_slot.py` shows it.

**Cause.** The search of a backup applied the catalog's pending deletions, even those that had been taken back.

**Fix.** It applies only those that the log shows to stand. If the undelete comes after the repair and after the next backup, those rows stay deleted.

**Tests.** The script, with and without `--control`.
