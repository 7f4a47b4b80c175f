# A two-tier backup never caught up with merges

- **Found by** a reading of the limits that [the journal](backup-tiered_backup_outlasts_its_snapshot.md) admitted. 0.8.0 has it too.
- **How it showed:** under `--undo-window 0s`, a segment was merged away during each listing of the segment store. The backup failed after 20 snapshots.
- **Cause:** a snapshot keeps only what is in the main bucket.
- **Fix:** from the third on, each is taken under a pin. Two that miss different segments show that the cluster runs, so nothing is added to the log of one that is stopped or damaged.
- **Cost:** no stream is trimmed while the pin lasts. It takes level 70, and keys that may write.
- **Test:** `tests/bugs/backup/bug_tiered_backup_never_catches_up_with_merges.py`.
