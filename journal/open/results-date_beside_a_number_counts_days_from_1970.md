# Date beside a number counts days from 1970

Found by an independent tester of clients.

**How it showed.** A date is compared with a bare number as days from 1970, so `DELETE … WHERE commissioned < 20200101` takes every row, where PostgreSQL refuses.

**Cause, as the tester read it.** DataFusion's coercion of comparisons casts an integer beside `Date32` to `Date32`.

**Attempts.** None yet.

**Test.** `tests/bugs/results/bug_date_beside_a_number_counts_days_from_1970.py`.
