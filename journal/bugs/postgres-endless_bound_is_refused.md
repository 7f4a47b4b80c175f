# Infinity was refused as a bound

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** asyncpg's `datetime.max` got 22P02.
- **Cause:** the numbers that stand for it overflowed.
- **Fix:** a bound infinity is the first or last day that drivers have, which is past all times.
- **Cost:** none. The literal `'infinity'` is still refused.
- **Test:** `tests/bugs/postgres/bug_endless_bound_is_refused.py`, and `tests/clients/postgres/test_bound_values.py`.
