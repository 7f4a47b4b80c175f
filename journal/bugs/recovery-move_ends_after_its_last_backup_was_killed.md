# A move ended though its last backup was killed

- **Found by** an independent tester, a model.
- **How it showed:** the restore opened the prepared state without a word. So does 0.8.0.
- **Cause:** a backup that had not changed since `--prepare` was taken for that of a lost cluster.
- **Fix:** the prepared bucket also notes the place's unfinished run and the state of the old bucket. The last restore is refused if a run has begun since and not finished.
- **Cost:** none. A backup that fails before it writes to its place leaves no trace, so the manual joins the two commands with `&&`.
- **Test:** `tests/bugs/recovery/bug_move_ends_after_its_last_backup_was_killed.py`.
