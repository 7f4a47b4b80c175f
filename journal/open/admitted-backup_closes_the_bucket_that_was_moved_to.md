# A backup closes the bucket that the cluster has moved to

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_backup_closes_the_bucket_that_was_moved_to.py).

## How it showed

If two buckets were prepared from one place, a backup after the finished move closes the new bucket, and no node starts on it.

Two buckets are prepared, and the move is finished into the first. The cluster runs there, is stopped, and is backed up into the same place. In the control only one bucket is prepared. `--reopen` ends the outage.

0.8.0 starts, since it closes no bucket.

## Cause

`moving` holds only the name of the last prepared restore (crates/backup/src/moving.rs). It does not say which bucket is being left, so any bucket of the cluster whose mark differs from that name is closed.
