# Refused influxql drop is logged as a read

Found by an independent tester of 0.9.0.

**How it showed.** An attempt to drop a database with InfluxQL is in the access log as a read of another database, without its text.

**Cause, as the tester read it.** crates/server/src/routes/legacy.rs, `answer`, notes nothing of the statement. Its text reaches the entry only through `Source::note`, when a query is admitted, and a statement that manages or erases is refused before that, or admits none.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_refused_influxql_drop_is_logged_as_a_read.py`.
