# A planned stop cuts a block that was sent whole

- **Found by** an independent tester of PostgreSQL's port, before the release of 0.8.1. 0.8.0 does not have it.
- **How it showed:** of `BEGIN; UPDATE …; UPDATE …; COMMIT` in one message, only the first `UPDATE` was made.
- **Cause:** `begin_work` spares the rest of a message only outside a block.
