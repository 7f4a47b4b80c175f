# A backup took an old manifest over its good one

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_backup_takes_old_manifest_over_its_good_one.py` shows it.

**How it showed.** A restore of it showed deleted rows.

**Cause.** Only the past shows such a copy, and the backup's check of itself has none.

**Fix.** Each changed manifest is also judged in the bucket, and an old copy is a gap.

**Cost.** A get and two listings for each changed manifest.

**Tests.** The script, with and without `--control`.
