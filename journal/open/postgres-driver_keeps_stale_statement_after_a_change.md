# A driver keeps a stale statement after a change

- **Found by** an independent tester of PostgreSQL's port, before the release of 0.8.1. 0.8.0 does not have it.
- **How it showed:** after a new field, each transaction of asyncpg with an `UPDATE` and a `SELECT *` failed.
- **Cause:** `Error::after` adds to the message by which `RevalidateCachedQuery` is chosen.
