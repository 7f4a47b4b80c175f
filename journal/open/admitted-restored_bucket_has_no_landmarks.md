# A restored bucket has no landmarks

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_restored_bucket_has_no_landmarks.py).

## How it showed

A restore puts no landmarks, so a restored or moved bucket that loses a stream's last slot before the first start answers without its rows.

A cluster with unflushed rows is backed up and restored to another store, which loses the last slot with rows. The node then starts there. In the control nothing is lost.

0.8.0 has no landmarks, and loses the rows too.

## Cause

A backup leaves the landmarks out, and crates/backup/src/restore.rs writes no new ones, though it knows the last entry and each stream's end. After a move, the seal that lies just past the lost slot is not taken as a witness either.
