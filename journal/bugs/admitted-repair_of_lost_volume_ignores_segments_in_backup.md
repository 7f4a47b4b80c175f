# The repair of a lost volume ignored the backup's segments

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_repair_of_lost_volume_ignores_segments_in_backup.py` shows it.

**How it showed.** Their rows were given up, though the backup had their very keys.

**Cause.** Only the bucket was searched for what the volume had listed.

**Fix.** The backup's parts that fit the volume, and that no newer segment covers, are listed too. The next round mends them.

**Cost.** None.

**Tests.** The script, with and without `--control`.
