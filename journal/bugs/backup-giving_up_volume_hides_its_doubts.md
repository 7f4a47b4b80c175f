# Giving up a volume hid its doubts

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_giving_up_volume_hides_its_doubts.py` shows it.

**How it showed.** The repair announced a loss of rows that did not happen, and did not mention the deleted rows that came back.

**Cause.** The doubts of the volume's rebuild were thrown away.

**Fix.** They are worked out first, and told as for a manifest. See [the design](backup-repair_forgets_segments_that_backup_has.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
