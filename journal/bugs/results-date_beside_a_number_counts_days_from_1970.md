# Date beside a number counts days from 1970

Found by an independent tester of clients.

**How it showed.** A date is compared with a bare number as days from 1970, so `DELETE … WHERE commissioned < 20200101` takes every row, where PostgreSQL refuses.

**Cause.** Coercion casts a number beside a date to a date.

**Fix.** Wherever values meet, a date and a number get 400.

**Cost.** A query that compared a date with a count of days must add that to `DATE '1970-01-01'`.

**Test.** `tests/bugs/results/bug_date_beside_a_number_counts_days_from_1970.py`. `tests/clients/test_meanings.py` has its siblings.
