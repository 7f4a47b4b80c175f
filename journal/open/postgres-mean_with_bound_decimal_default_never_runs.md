# A mean with a bound decimal as its default fails once described

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/postgres/bug_mean_with_bound_decimal_default_never_runs.py`.

With asyncpg, `avg(coalesce(cost, $1))` fails with "cached statement plan is invalid" at every try. 0.8.0 answers it.

The sample of 16 places in `crates/postgres/src/params/mod.rs` has the result described as a float, and the real value seems to give a decimal.
