# A move ends after its last backup was killed

Found by an independent tester, a model, with [a script](../../tests/bugs/recovery/bug_move_ends_after_its_last_backup_was_killed.py).

## How it showed

If the last backup of a move is killed, the restore after it succeeds without a word, and the new store lacks all that was saved since `--prepare`.

A move is prepared, more rows are saved, and the node stops. The last backup is killed once it has begun to write to its place. `restore` follows, and if that succeeds the node starts on the new store. In the control the backup ends.

0.8.0 has it too.

## Cause

crates/backup/src/restore.rs takes a backup that has not changed since `--prepare` for the case of a lost cluster, and opens the bucket. It does not look at `index2.partial`, which shows that a later run has reached the old bucket.
