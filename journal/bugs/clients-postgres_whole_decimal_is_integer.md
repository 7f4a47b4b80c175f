# A whole decimal that was bound over PostgreSQL's protocol divided as an integer

- **Found by** the independent tester of answers, who also fixed it.
- **How it showed:** `sum(n) / %s` with psycopg's `Decimal(1000)` gave 0, and with `Decimal('1000.0')` 0.036.
- **Cause:** the decoder made an integer of any `numeric` that parsed as one.
- **Fix:** it stays a decimal, as over Flight. It costs nothing.
- **Test:** `tests/bugs/clients/bug_postgres_whole_decimal_is_integer.py`.
