# A prepared `INSERT` keeps the type of a former column

Script: `tests/bugs/postgres/bug_prepared_insert_keeps_type_of_former_column.py`. Found by a tester of clients and SQL, by comparing with 0.8.0.

**How it showed.** After a table was made anew with a text column in the place of a float, psycopg saved `00123` as `123.0`. 0.8.0 kept the text.

**Cause.** `inferred` in `crates/postgres/src/session/extended.rs` is never computed again.
