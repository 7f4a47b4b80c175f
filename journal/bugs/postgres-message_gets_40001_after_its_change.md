# A message got 40001 after its change had committed

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** the client sent it again, and its `UPDATE` was made twice.
- **Cause:** changes were counted only in a block, and every 503 became 40001.
- **Fix:** every transaction counts them. An error after one says how many stand, and 40001 becomes 40003.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_message_gets_40001_after_its_change.py`.
