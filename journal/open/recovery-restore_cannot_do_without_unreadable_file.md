# If the disk cannot read one slot of a backup, `restore --accept-loss` never opens the bucket

- **Found by** an independent tester of backups and sites. 0.8.0 does not have it.
- **It shows** so: Reading the backup's last slot gives an I/O error.
- **Cause.** `mark_ends` in crates/shard/src/audit/restored.rs reads the backup again for the landmarks, and its error ends the restore before the marker goes.
