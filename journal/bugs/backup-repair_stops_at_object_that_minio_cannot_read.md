# One rotten object on MinIO stopped `verify` and `repair`

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_stops_at_object_that_minio_cannot_read.py` shows it.

**How it showed.** Both ended with "the blob store is unavailable".

**Cause.** Any lasting error for one key ended the run.

**Fix.** A segment or a WAL object that is listed and withheld is a finding, and is taken from a backup. It is not given up, since MinIO answers the
same while disks are away; deleting it says that it is gone. A withheld manifest or volume still ends the run. See [the
design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
