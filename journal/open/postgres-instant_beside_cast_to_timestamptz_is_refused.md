# An instant cannot be bound beside a cast to timestamptz

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/postgres/bug_instant_beside_cast_to_timestamptz_is_refused.py`.

asyncpg refuses a time with a zone in `time::timestamptz > $1` and `now() > $1`. With 0.8.0 it binds it.

`crates/postgres/src/params/infer.rs` goes by the type in the engine, which has no zone there, and describes the parameter as `timestamp`.
