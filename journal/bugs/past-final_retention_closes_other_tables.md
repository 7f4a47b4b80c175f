# A final retention closed the old time of other tables

- **Found by** an independent tester of the past. No release had it.
- **It showed** under a rollup, after a final retention on a table that had had deletes. Another table that then got a longer period refused its history with 400.
- **Cause.** Erased rows leave the past only once their time is sealed, and the coordinator could only close a whole database.
- **Fix.** With the hint `OnlyTable` it closes just the tables that wait for that. The scrub follows each table's own seal.
- **Cost.** A rollup's record has a time for each such table. Past 64 at once or 4,096 in all, the whole database is closed as before.
- **Test.** `tests/bugs/past/bug_final_retention_closes_other_tables.py`.
