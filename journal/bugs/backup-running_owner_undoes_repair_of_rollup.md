# A running owner undid the repair of a rollup

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_running_owner_undoes_repair_of_rollup.py` shows it.

**How it showed.** After a segment of a rollup was given up, its buckets were never computed again.

**Cause.** The owner's next `Edit::RollUp`, made from the old manifest, was applied to the repaired one unchecked.

**Fix.** The edit names its inputs with their marks, and is refused if one has changed. The owner then starts again from the repaired manifest. See
[the design](backup-repair_forgets_segments_that_backup_has.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
