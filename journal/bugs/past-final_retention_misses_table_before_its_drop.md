# A final retention missed the table from before a drop

Found by an independent tester of the past. `tests/bugs/past/bug_final_retention_misses_table_before_its_drop.py` shows it.

**How it showed.** After `DROP SERIES`, a restore and the feed showed what `table retain --now` had erased.

**Cause.** The record of a shortening names its own table's ID.

**Fix.** Each dropped namesake gets a *veil*, which restores and the feed heed while it is dropped. Giving it the period was rejected, since
[its undrop must bring all rows back](erasing-longer_period_destroys_rows_of_namesake.md). So was scrubbing its past: after an undrop, an undelete would lose those rows.

**Cost.** Those rows stay in the bucket with the dropped table, until that is dropped for good.

**Tests.** The script, and `crates/shard/tests/shard/restores/erased.rs`.
