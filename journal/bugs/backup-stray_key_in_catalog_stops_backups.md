# A foreign key under `catalog/` stopped every backup

Script: `tests/bugs/backup/bug_stray_key_in_catalog_stops_backups.py`. Found by an independent test of the fixes to backups, after this round's first fixes.

**How it showed.** With an empty `catalog/.keep` in the bucket, each backup failed and asked for a repair, while `verify` and `repair`
called the bucket sound. 0.5.0 copied it.

**Cause.** The new check of each copied object wanted a seal on every key under `catalog/` but the packs.

**Fix.** Only the keys that the log writes need one: entries, packs of entries and the root. Other keys are copied as they are. It costs
nothing.

**Tests.** The script, with and without `--control`.
