# A parameter that is added to another is described as text

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/postgres/bug_sum_of_two_parameters_takes_text.py`.

asyncpg refuses a number for `$2` in `kw > $1 AND kw < $1 + $2`. With 0.8.0 it is answered.

`meet` in `crates/postgres/src/params/places.rs` drops open parameters from the peers, and nothing hands their types on.
