# A move that was put off ends after a failed backup, without the rows saved since

- **Found by** an independent tester of the fixes to backups and two sites. It shows always. 0.8.0 has it too.
- **It shows** so: After `--prepare`, a backup of the stopped cluster finishes. Nodes of 0.8.0 run again and save rows. The last backup fails at once, and the restore succeeds.
- **Cause.** `restore` in crates/backup/src/restore.rs asks `has_failed_since` only if the place has not changed since `--prepare`.
- **Fix.** A failed backup stops the restore whatever came before it.
- **Cost.** That holds after the closing backup too. `--prepare` lifts it.
- **Test.** `tests/bugs/backup/bug_postponed_move_ends_after_a_failed_backup.py`.
