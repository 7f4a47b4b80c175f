# Refused influxql drop is logged as a read

- **Found by** an independent tester of 0.9.0.
- **How it showed:** an attempt to drop a database with InfluxQL is in the access log as a read of another database, without its text.
- **Cause:** its text was noted only when a query began, and such a statement is refused before that.
- **Fix:** the text is noted as soon as it has parsed, and a request that asks for a change and does not succeed is logged as a change.
- **Cost:** none.
- **Tests:** `tests/bugs/guards/bug_refused_influxql_drop_is_logged_as_a_read.py`.
