# Subscriber cannot start again on its own table

Found by an independent tester of the fixes.

**How it showed.** Once its table has many rows with text, `subscribe --format json` cannot start again, since its own query of them runs out of memory.

**Cause, as the tester read it.** src/client/subscribe/mod.rs, `recall`, asks for up to 500,000 rows with one `SELECT * … ORDER BY time DESC LIMIT`, which must fit in a query's memory, and any refusal but 403 ends the command.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_subscriber_cannot_start_again_on_its_own_table.py`.
