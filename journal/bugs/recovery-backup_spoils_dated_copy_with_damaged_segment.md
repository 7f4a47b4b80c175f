# A backup spoiled a date's copy with a damaged segment

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_backup_spoils_dated_copy_with_damaged_segment.py` shows it.

**How it showed.** That date could no longer be restored.

**Cause.** Only the last index counted as held.

**Fix.** A date's intact segment stands in for a lost or damaged one. Before any other copy of a date is replaced, it is kept under its checksum.

**Cost.** Each run reads the dated indexes twice.

**Tests.** The script, with and without `--control`.
