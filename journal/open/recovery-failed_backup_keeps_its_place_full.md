# Once a backup has failed for lack of room, none succeeds in that place again, though the table that was too large has been dropped

- **Found by** an independent tester of backups and sites. 0.8.0 has it too.
- **It shows** so: A small database is backed up to a disk of 8 MiB. Another of 12 MB is added, and the next backup fails. That database is dropped for good, the first gets 1 MB, and the backup runs three more times.
- **Cause.** The failed run's copies belong to no backup, but `make_room` in crates/backup/src/take.rs removes them only if it has also found a date to drop.
