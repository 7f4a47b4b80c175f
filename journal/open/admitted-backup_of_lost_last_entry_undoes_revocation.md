# A backup passes a log that has lost its last order

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_backup_of_lost_last_entry_undoes_revocation.py).

## How it showed

`backup` succeeds on a log that has lost an acknowledged revocation, and leaves out the landmark that shows it. After a restore the token reads again.

Two tokens are revoked, the node is killed, and the store loses the log's end from the last revocation on. `verify --quick` reports that. The bucket is backed up, the backup verified, and restored. In the control nothing is lost.

0.8.0 undoes the revocation too, and there `verify` notices nothing.

## Cause

`counts_for_nothing` in crates/backup/src/lib.rs leaves the landmarks out, and `needs` in src/backup/mod.rs checks only the copy. Nothing compares its last entry with the bucket's landmark, which could be read before the copy begins.
