# A failed backup kept its place full

- **Found by** an independent tester of backups and sites, a model. 0.8.0 has it too.
- **How it showed:** once a run had failed for lack of room, none succeeded in that place, though the database that was too large had been dropped.
- **Cause:** the failed run's copies belong to no backup, but they were removed only if a date had expired too.
- **Fix:** a run that lacks room removes them, and tries once more. Unless a date has expired, it keeps those that it has noted and the bucket still has, so a backup that is too large is not copied twice.
- **Cost:** one more listing of the bucket, in a run that lacks room.
- **Test:** `tests/bugs/recovery/bug_failed_backup_keeps_its_place_full.py`.
