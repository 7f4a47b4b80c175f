# A parameter that is summed loses its type

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/postgres/bug_parameter_that_is_summed_loses_its_type.py`.

With asyncpg, `sum(CASE WHEN kw > $1 THEN $1 END)` gets "SUM not supported for Null". 0.8.0 answers it.

`probe` in `crates/postgres/src/params/infer.rs` seems to plan with NULL or text in the second place. That is refused, so no parameter gets a type.
