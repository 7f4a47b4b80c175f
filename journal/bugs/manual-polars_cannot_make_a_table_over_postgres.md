# Polars cannot make a table over postgres

Found by an independent tester of 0.9.0.

**How it showed.** The manual's call for polars fails over PostgreSQL's port if the table is new, since a table that does not exist is described as one with no columns.

**Cause.** polars asks for the table's schema, and creates the table if that gives NOT_FOUND. The driver asks with `$1::regclass`, for which PostgreSQL raises 42P01. `cast` in crates/postgres/src/catalog/rewrite.rs makes it `windlass_table_oid(…)`, which does not fail, so the answer is an empty schema. tests/clients/postgres/test_frames.py first makes its tables with the mode "fail", which the manual does not show.

**Fix.** This was mended before the script came: the driver's question for a table's schema is refused with 42P01 if there is no such table. That now also works for a token that may only write.

**Cost.** Other casts to `regclass` still give an OID for any name.

**Test.** `tests/bugs/manual/bug_polars_cannot_make_a_table_over_postgres.py`.
