# A long pipeline of changes outlived its client

- **Found by** an independent tester of the fixes to PostgreSQL's port.
- **How it showed:** asyncpg's `executemany` of 20,000 ran on after a SIGKILL, and overwrote a later `UPDATE`.
- **Cause:** the connection's end waited behind unsent data, and the node sent nothing that would have drawn a reset.
- **Fix:** earlier answers go out before each further change.
- **Cost:** one write to the socket for each change of a batch.
- **Test:** `tests/bugs/postgres/bug_long_pipeline_outlives_its_client.py`.
