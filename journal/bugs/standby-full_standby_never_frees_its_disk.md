# A full standby never freed its disk

- **Found by** an independent tester of the standby.
- **How it showed:** it never followed again, though the database that had filled it was dropped for good.
- **Cause:** a drop comes in a cut, which a full store refuses, and the sweep waits for a cut.
- **Fix:** a full standby reads the primary's entries without storing them, and deletes the segments of the databases that those destroy. It first puts an empty note for each, which
  the bundled store still takes. A promotion as of that cut drops them in its own entry, with their grants. A note is void under any later cut.
- **Failed attempt:** deleting with no note and no look at the catalog. A promotion then [lost rows of a restored copy](standby-full_standby_deletes_segments_of_new_copy.md) and
  [left a database without segments](standby-promoted_full_standby_lacks_segments.md).
- **Rejected, without being built:** room in reserve for the cut that frees room. That cut holds all that the primary has taken meanwhile, which has no bound.
- **Left:** nothing goes ahead while the primary has a database that the standby lacks, since the rows may have moved there; nor beside a node of 0.8.0, which would pass over the notes.
  Dropped tables and deleted rows free nothing before their cut, since their segments hold other rows too.
- **Cost:** queries of such a database fail at the standby until its drop arrives.
- **Test:** `tests/bugs/standby/bug_full_standby_never_frees_its_disk.py`.
