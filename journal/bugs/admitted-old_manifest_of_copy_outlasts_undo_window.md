# Past the undo window, an old copy of a restored database's manifest showed erased rows

- **Found by** a model's reading of the limits that the manual admitted.
- **How it showed:** a restored database erased 40 of its 100 rows. Once the window had passed, the store put back its manifest from before. All 100 rows showed, and `verify` passed.
- **Cause:** the shared segment is still stored for its source, so the old manifest lacked nothing. The kept manifests that [gave it away](admitted-old_manifest_of_copy_shows_erased_rows.md) had expired.
- **Fix and cost:** [a landmark for each shard](../shard-landmarks.md), from 0.9.0's level on.
- **Test:** `tests/bugs/admitted/bug_old_manifest_of_copy_outlasts_undo_window.py`.
