# A move ended after its last backup had failed at once

- **Found by** the author of an earlier fix, a model, by reading. 0.8.0 has it too.
- **How it showed:** the last backup had a wrong key. The restore after it succeeded, and the new store had 10 of 20 rows.
- **Cause:** a place that has not changed since `--prepare` was taken for the case of a lost cluster.
- **Fix:** `--prepare` leaves a file in the place, which a backup removes first and writes again last. Without it the restore is refused. Removing takes neither room nor the old store.
- **Considered:** demanding `--accept-loss` after any backup of a running cluster. That would refuse the documented way out for a lost cluster.
- **Limits:** nothing shows a backup that was never run, was given another place, or may not delete there.
- **Cost:** one listing of the place for each backup.
- **Test:** `tests/bugs/recovery/bug_move_ends_after_its_last_backup_failed_at_once.py`.
