# A move ended without its last backup

- **Found by** an independent tester, a model.
- **How it showed:** the last backup went to a mistyped folder. The restore succeeded, and the new store had 10 of 20 rows.
- **Cause:** a place that had not changed since `--prepare` was taken for the case of a lost cluster, for which the manual had the same commands.
- **Fix:** the last restore needs a backup that has closed the old bucket, or found it stopped and could not. The case of a lost cluster needs `--accept-loss`. So does `--at`.
  `backup --reopen` refuses a place through which no move goes, since the true one would go on saying that the bucket is closed.
- **Considered:** demanding the close itself. A move from a full store, or with keys that only read, would then have needed the flag that also passes over lost objects.
- **Limits:** a bucket that could not be closed stays open, as the commands say. [The nodes' folders](recovery-move_without_prepare_leaves_old_bucket_open.md) are the guard then.
- **Cost:** the documented steps for a lost cluster change.
- **Tests:** the script, and `bug_move_ends_after_its_last_backup_failed_at_once.py` for the way out.
