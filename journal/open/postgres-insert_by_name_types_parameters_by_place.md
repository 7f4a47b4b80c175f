# An `INSERT` by name types its parameters by place

Script: `tests/bugs/postgres/bug_insert_by_name_types_parameters_by_place.py`. Found by a tester of clients and SQL, by reading how parameters are typed.

**How it showed.** `INSERT INTO turbine SELECT time, $1 AS id, kw …` saved the tag `12` as `12.0`, and both `007` and `7` as `7.0`. asyncpg saved 1.5 as 1. 0.8.0 kept the tags.

**Cause.** `crates/postgres/src/params/question.rs` and `infer.rs` take the type of the column at the same place, where time series go by name.
