# A repair took an outage of the backup for "no copy"

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_takes_outage_of_backup_for_no_copy.py` shows it.

**How it showed.** While the backup's store gave 503, `repair --accept-loss` gave up a segment that the backup had.

**Cause.** Every error in reading a backup became "not found". More widely, what was unknown read as absent, and "sound" meant that a list had been
worked off.

**Fix.** A read is found, gone or unknown, and nothing is given up on the last.

- `Backup::try_read` tells "no such copy" from "cannot be asked", and the second fails the run.
- `Census::read_object` tells a missing object from one that is listed and withheld, and reads a partly rotten one by ranges.
- A catalog with a hole allows only copies from the backup. The pairing is read again after each check and before each change of a manifest.
- `Copies` takes from a backup only what is of the bucket's history.
- The repair checks again after each round of changes, and reports that last check. Segments that it has found intact are not read twice.

**Cost.** One more check of the catalog, the manifests and the WAL after each round. An object that the store withholds costs up to 20 s at each look.

**Tests.** The scripts of the family, with and without `--control`, and `tests/cluster/damage_at_random.rs`.

**Not done.** What a repair replaces is not set aside. Such copies would outlive deletions and drops, which promise to erase. Take a backup to a new
place first: it keeps damaged objects.
