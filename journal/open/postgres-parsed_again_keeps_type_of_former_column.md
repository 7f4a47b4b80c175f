# A statement that is parsed again keeps the type of a former column

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/postgres/bug_parsed_again_keeps_type_of_former_column.py`.

asyncpg without its cache saves 2.75 as 2, if it had refused a value for the same `INSERT` while the column held integers. 0.8.0 refuses the second `INSERT`.

`parse` in `crates/postgres/src/session/extended.rs` keeps an unnamed statement that was described and not bound, and a new Describe takes its types for declared ones.
