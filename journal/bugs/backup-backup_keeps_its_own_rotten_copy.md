# A backup never mended its own rotten copy

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_keeps_its_own_rotten_copy.py` shows it.

**How it showed.** After `verify --backup` had found a rotten file, every run exited with 0 and left it.

**Cause.** A held copy was believed if its size was right.

**Fix.** `verify --backup` lists what it has found in `index2.suspects`, and the next run copies those keys anew. A run also does so for what its own
check trips over, and reads each copy that the bucket no longer has. See [the design](backup-backup_replaces_good_copy_with_damaged.md).

**Cost.** `verify --backup` writes one file in a backup that it finds damaged, if it may.

**Tests.** The script, with and without `--control`.

**Rejected.** Reading every held segment in each run would make the pause of a move grow with the data. A file's date would pass the script, and
misses real rot.
