# An exact result was described as a float

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** `counter + $1` lost its last digits through asyncpg.
- **Cause:** a `numeric` parameter was planned as a float, and the result was cast to what had been told.
- **Fix:** it is planned as a decimal. A number that a float does not hold is never sent as one: the driver is told to prepare again.
- **Cost:** such a column is `numeric` also in a run that gives floats.
- **Test:** `tests/bugs/postgres/bug_exact_result_is_described_as_float.py`, and `tests/clients/postgres/test_bound_values.py`.
