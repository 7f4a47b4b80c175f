# A client in a transaction held up its node's stop

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** a client that never commits went on for minutes after SIGTERM, and was then cut off without `57P01`.
- **Cause:** only connections outside a transaction were closed.
- **Fix:** a stopping node begins no query or change. A `COMMIT`, a `FETCH`, and the rest of a message that has changed something still run.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_open_transaction_outlasts_stop.py`.
