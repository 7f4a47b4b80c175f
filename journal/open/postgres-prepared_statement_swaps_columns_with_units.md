# A prepared statement swaps columns that have units in their names

Script: `tests/bugs/postgres/bug_prepared_statement_swaps_columns_with_units.py`. Found by a tester of clients and SQL, by reading a fix.

**How it showed.** After a rename, asyncpg read the power under `Wind (m/s)`. 0.8.0 had it right.

**Cause.** Once two expressions share a name, `places_in` in `crates/postgres/src/rows.rs` takes every name with a bracket for an expression.
