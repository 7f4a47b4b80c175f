# A date that was bound without a type was the day before

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** node-postgres, east of Greenwich, deleted 28 February for 1 March.
- **Cause:** types were inferred only for a client that asked. Other values were text, which becomes a date by way of UTC.
- **Fix:** a statement is typed at its first `Bind` of an untyped value that could be more than text.
- **Cost:** one more plan for such a statement, and so for each run if it has no name.
- **Test:** `tests/bugs/postgres/bug_untyped_local_midnight_is_the_day_before.py`, and `tests/clients/postgres/test_bound_values.py` and `test_jdbc.py`.
