# Bound fraction is cut beside sum of large constants

Script: `tests/bugs/postgres/bug_bound_fraction_is_cut_beside_sum_of_large_constants.py`. Found by an independent tester of queries.

**How it showed.** With asyncpg, a bound 0.5 becomes 0 beside a sum of constants that need 64 bits, as `sum(CASE … THEN 10000000000 ELSE 0 END)` is.

**Cause.** `is_short` (crates/sql/src/mend/elsewhere.rs) takes every signed literal for one of 32 bits. In PostgreSQL a larger one is a `bigint`, whose sum is `numeric`.

**Fix.** Only constants of 32 bits count.
