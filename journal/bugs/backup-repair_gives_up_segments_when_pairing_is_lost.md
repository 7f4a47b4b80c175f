# A repair gave up every segment when `cluster/` was lost

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_gives_up_segments_when_pairing_is_lost.py` shows it.

**How it showed.** The given segment store was ignored, so all its segments were missing.

**Cause.** With neither the pairing nor its guard, the cluster counted as having one tier.

**Fix.** A copy of the mark in the main bucket, or a marked segment store that has segments, shows that the pairing is lost. `verify` and `backup`
then fail, and `repair` writes it again. See [the design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
