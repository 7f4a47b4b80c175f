# Late delete of repair takes new rows

Found by an independent tester of the operator's tools.

**How it showed.** One delete of `repair --accept-loss` lands late, and takes the manifest of a database that has been made since.

**Cause, as the tester read it.** `Remains::delete` in crates/repair/src/lost_end/reshaped.rs deletes shard/DATABASE/SHARD/manifest, and the IDs of that database and shard are then given out again. A delete has no condition, and `Bucket::retry` sends it again while the first is in doubt.

**Fix.** The entries that fill the log pass over the IDs of the databases, shards and streams that the repair has deleted objects of.

**Cost.** None. A stream's generations are still given out again, and so are all IDs below the level of `SKIP_IDS`.

**Test.** `tests/bugs/backup/bug_late_delete_of_repair_takes_new_rows.py`.
