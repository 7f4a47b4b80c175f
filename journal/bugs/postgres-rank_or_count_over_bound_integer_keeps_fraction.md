# A rank over a bound integer kept its fraction

Script: `tests/bugs/postgres/bug_rank_or_count_over_bound_integer_keeps_fraction.py`. Found by an independent tester of the clients.

**How it showed.** With asyncpg, rows were not grouped into batches.

**Cause.** A rank is unsigned and every sum counted as fractional, so the parameter was `numeric`.

**Fix.** Beside a rank, or a sum of constants, it is `bigint`, as in PostgreSQL.

**Left as it is.** An unsigned field is described as `numeric`, for which PostgreSQL keeps the fraction too. asyncpg sends 1000 and 1000.0 alike, so an integer there would cut quotients that 0.8.0 gave rightly.
