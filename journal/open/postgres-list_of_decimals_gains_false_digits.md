# A list of decimals gains false digits

Script: `tests/bugs/postgres/bug_list_of_decimals_gains_false_digits.py`. Found by a tester of clients and SQL, by comparing with PostgreSQL 15.

**How it showed.** `DELETE … WHERE amount NOT IN (SELECT unnest($1::numeric[]))` deleted two of the three rows that it listed. 0.8.0 has it too.

**Cause.** `from_float` in `crates/sql/src/mend/decimals.rs` mends the cast of a float to a decimal, and not that of a list of floats.
