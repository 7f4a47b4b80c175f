# A backup went into the cluster's own bucket

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_accepts_own_bucket.py` shows it.

**How it showed.** With a final slash in the address, each run copied the earlier backup into itself.

**Cause.** Buckets were compared by the text of their addresses.

**Fix.** The place's bucket is also known by what it holds: the cluster's first entry, or the segment store's mark.

**Cost.** Two gets. A restored copy has the same first entry, so its bucket is refused too.

**Tests.** The script, with and without `--control`.
