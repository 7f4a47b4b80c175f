# A two-tier backup outlasted its snapshot

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_tiered_backup_outlasts_its_snapshot.py` shows it.

**How it showed.** Once listing the segment store took over a minute, no backup could finish.

**Cause.** The store drops a snapshot that is idle for a minute.

**Fix.** The run uses its snapshot every 10 s for as long as it needs it.

**Cost.** One small listing every 10 s.

**Tests.** The script, with and without `--control`.

**Later.** A long listing of a cluster that merges all the time could [use up the 20 tries](backup-tiered_backup_never_catches_up_with_merges.md).
