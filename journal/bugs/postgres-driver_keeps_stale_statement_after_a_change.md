# asyncpg kept a stale statement after a change

- **Found by** an independent tester of the fixes to PostgreSQL's port, before they were released.
- **How it showed:** after a new field, `SELECT *` failed in every transaction that had changed something.
- **Cause:** the note of changes that stand altered the message by which the hint to prepare again was chosen.
- **Fix:** the hint goes by the message's start.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_driver_keeps_stale_statement_after_a_change.py`.
