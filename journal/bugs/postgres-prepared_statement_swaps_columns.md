# A prepared statement gave values under other columns' names

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** after a view was replaced, `low` had the value of `high`.
- **Cause:** with a parameter, any column but those of time series was matched by its place.
- **Fix:** under a `*`, only expressions that are named after values are.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_prepared_statement_swaps_columns.py`.
