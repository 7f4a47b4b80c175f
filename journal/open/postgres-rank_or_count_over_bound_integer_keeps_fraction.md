# Rank or count over bound integer keeps fraction

Script: `tests/bugs/postgres/bug_rank_or_count_over_bound_integer_keeps_fraction.py`. Found by an independent tester of clients.

**How it shows.** With asyncpg, `row_number() / $1` and `sum(CASE … 1 … 0) / $1` keep their fractions, so rows are not grouped into batches.

**Cause.** a rank is unsigned, so the parameter is described as `numeric`, and a bound decimal makes a quotient a float (`of_bound` in crates/sql/src/mend/decimals.rs). Every `sum` is in `FRACTIONAL_ELSEWHERE`, though PostgreSQL's sum of `integer` is a `bigint`.
