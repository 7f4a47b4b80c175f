# A repair took a pending delete for done, though it was undone

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_repair_takes_pending_undone_delete_for_done.py` shows it.

**Cause.** Only retired deletions were checked for having been taken back.

**Fix.** As for [a slot](admitted-undone_delete_takes_rows_of_sealed_slot.md).

**Tests.** The script, with and without `--control`.
