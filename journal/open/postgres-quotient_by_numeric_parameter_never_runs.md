# A quotient with a parameter that is cast to NUMERIC fails once described

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/postgres/bug_quotient_by_numeric_parameter_never_runs.py`.

With asyncpg, `cost / $1::numeric` fails with "cached statement plan is invalid" at every try, or gives a float. 0.8.0 gives a decimal.

`of_bare_numeric` in `crates/sql/src/mend/places.rs` takes the cast off the sample of 16 places that the statement is described with, so its quotient is described as a float.
