# A backup copied a database that had just been dropped for good

- **Found by** an independent tester, a model.
- **How it showed:** a first backup, begun after `database drop --now`, had the tenant's segment, and kept it for 30 days.
- **Cause:** it copied what the bucket listed, and the coordinator empties such a folder only at its next patrol.
- **Fix:** a run first asks the catalog which databases are dropped, and sets their folders aside like replaced segments, the pages of tables without time included. Only what a restored
  database lists is then fetched. Taking them out afterwards was the other plan, but a place with Object Lock would have kept them.
- **Limits:** a slot that is not trimmed yet holds other databases' rows too, and is copied whole.
- **Cost:** one more reading of the checkpoint and the log's tail.
- **Test:** `tests/bugs/recovery/bug_backup_copies_database_that_was_dropped_for_good.py`.
