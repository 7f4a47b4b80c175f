# On a machine whose clock is three minutes behind, a backup takes the date of the one before it, and destroys that

- **Found by** an independent tester of backups and sites. 0.8.0 does not have it.
- **It shows** so: A table is backed up with `--keep 30d` and dropped for good, and the backup runs again. That is done with three tables, since the cluster may record its time between two runs. The command's clock is three minutes behind.
- **Cause.** `add` in crates/backup/src/dated.rs then dates a run by `cluster/time` plus a minute, which stands still between two records, and puts its index over that of the same date. The objects that only the first needed are removed.
