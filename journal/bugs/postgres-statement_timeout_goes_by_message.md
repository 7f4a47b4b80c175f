# `statement_timeout` counted for a message

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** a limit that was set in the same message did not hold, and one that was lifted there still did.
- **Cause:** it was read once, before the message's first statement.
- **Fix:** each statement reads the limit and starts its own clock.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_statement_timeout_goes_by_message.py`, and `tests/clients/postgres/test_dialogues.py`.
