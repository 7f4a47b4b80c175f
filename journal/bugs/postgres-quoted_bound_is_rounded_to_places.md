# A quoted bound was rounded to a decimal's places

Script: `tests/bugs/postgres/bug_quoted_bound_is_rounded_to_places.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** 1.10 equalled `'1.104'`.

**Cause.** Coercion cast the text to the decimal's own type.

**Fix.** Unless the text is a constant that fits, both are compared with 38 places.

**Tests.** The script, and `crates/sql/tests/sql/values.rs`.
