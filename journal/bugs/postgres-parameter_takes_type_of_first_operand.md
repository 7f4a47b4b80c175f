# A parameter took the type of the first operand that it met

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** in `1 - cos(kw) > $1` asyncpg was told `bigint`, and cut 0.1 to 0.
- **Cause:** the port had a small type checker of its own.
- **Fix:** the engine's plan gives the type of what a parameter meets. See [the design](../postgres-statements.md).
- **Cost:** one plan in place of one for each table.
- **Test:** `tests/bugs/postgres/bug_parameter_takes_type_of_first_operand.py`, and `tests/clients/postgres/test_bound_values.py`.
