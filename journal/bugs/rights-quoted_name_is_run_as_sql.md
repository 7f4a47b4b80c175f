# On PostgreSQL's port, a quoted name could end its quotes and run as SQL

- **Found by** an independent tester of rights.
- **How it showed:** a token that may only write named a field so that a reader's query gave a value of another database.
- **Cause:** the port printed its rewritten tree, and the engine parsed that text. The printer does not double a quote after a backslash or another quote.
- **Fix:** the engine parses the client's text once, and the port's rewriter works on that tree. See [the design](../postgres-statements.md).
- **Cost:** a translated query is always parsed on the query threads, but once in place of twice.
- **Test:** `tests/bugs/rights/bug_quoted_name_is_run_as_sql.py`, and `tests/clients/postgres/test_translation.py` with random names.
