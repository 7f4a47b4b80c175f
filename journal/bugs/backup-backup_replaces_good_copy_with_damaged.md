# A backup copied a damaged segment over its good copy

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_backup_replaces_good_copy_with_damaged.py` shows it.

**How it showed.** One bit of a segment changed in the bucket. The next backup exited with 0, and a repair from it then had no copy.

**Cause.** The bucket's listing was the truth. No fetched object was checked, only segments counted as needed, and any fault emptied that set.

**Fix.** A run now has four steps, each in one place.

- `audit::kinship` compares the two logs by their hash chain, before anything is copied. The bucket's must go on from the backup's.
- `Fetcher` checks each object by its own checksums. One that fails never replaces a copy that passes. With no such copy it is kept and marked, since
  its intact tables can be saved.
- `Run::complete` adds the held segments and WAL objects to the new index, and runs the checks of `verify --quick` on that. What those need stays.
  Where a manifest, a volume or the catalog is lost, everything that it could have named stays. Each remaining finding is a gap in the index.
- A gap that the last backup did not have keeps the last one in force.

**Cost.** Each copied object is checksummed once more, and each run reads back the backup's untrimmed WAL. The index keeps its format: a damaged copy
has an entry and then a `lost` line, which 0.5.0 reads as lost.

**Tests.** The scripts of the family, with and without `--control`, the unit test of the index, and `tests/cluster/damage_at_random.rs`.

**Rejected, without being built.** Never replacing a key keeps a rotten copy for ever, and refuses a repaired slot. Keeping the last copy of a lost
manifest under its own key would have a restore believe it, so it goes under `outdated/`, where only a repair looks. Taking as needed whatever the
check happens to read would keep freed catalog entries for ever, so earlier copies of the catalog are tried only after a fault.

**Still open.** A pack of a checkpoint has no checksum of its own, so damage to one is found only by the check of the whole. A manifest that was put
back to an older state is intact, and is copied.
