# A parameter took the type of another table's column

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** asyncpg saved 7.75 as 7.
- **Cause:** the columns of all tables were looked up by their bare names.
- **Fix:** the engine's plan gives the type of what a parameter meets. See [the design](../postgres-statements.md).
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_parameter_takes_type_of_namesake.py`, and `tests/clients/postgres/test_bound_values.py`.
