# Marking a new segment store gave up every old segment

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_marking_new_segment_store_gives_up_all.py` shows it.

**How it showed.** The command that "only marks it" went on, if a node had flushed meanwhile.

**Cause.** It stopped only if the bucket had no segment.

**Fix.** A run that has changed the mark or the pairing gives nothing up. See [the design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
