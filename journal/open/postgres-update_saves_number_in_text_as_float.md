# An `UPDATE` saves a number in a text column by way of a float

Script: `tests/bugs/postgres/bug_update_saves_number_in_text_as_float.py`. Found by a tester of clients and SQL, by comparing with PostgreSQL 15.

**How it showed.** A number of 20 digits was saved as `8.947e19`, and `1.10` as `1.1`, also by `INSERT … SELECT`. 0.8.0 has it too.

**Cause.** `crates/statements/src/edit.rs` keeps the digits of a literal only for numeric columns.
