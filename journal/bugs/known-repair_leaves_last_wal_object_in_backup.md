# A repair left an owner's last WAL objects in the backup

- **Found by** a developer, by reading.
- **How it showed:** `backup` warned of the loss, `repair --backup` called the bucket sound, and the migration showed 3 of 5 rows.
- **Cause:** the bucket alone [cannot show that loss](known-last_wal_object_lost_below_streams.md), and a repair compared only the ends of streams with the backup.
- **Fix:** it also puts back each object of an owner's WAL that has a batch which a shard has yet to replay.
- **Cost:** a repair reads those objects from the backup.
- **Test:** `tests/bugs/known/bug_repair_leaves_last_wal_object_in_backup.py`.
