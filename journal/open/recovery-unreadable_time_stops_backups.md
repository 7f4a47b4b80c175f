# No backup finishes while the store cannot read `cluster/time`, which a backup does not need

- **Found by** an independent tester of backups and sites. 0.8.0 does not have it.
- **It shows** so: The node stops, and a backup is taken. That object then rots, so that MinIO refuses to give it.
- **Cause.** `terms` in crates/backup/src/take.rs reads the cluster's time before the index is committed, also where no dates are kept, and passes its error on.
