# A repair gave up segments that moved to the second tier

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_gives_up_segments_that_move_to_second_tier.py` shows
it.

**How it showed.** The segment store came into use during a run, and an intact segment was given up.

**Cause.** The pairing was read once.

**Fix.** It is read again after each check, and the run fails if it has changed. See [the
design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
