# A new field shifts a view's `ORDER BY 2`

Script: `tests/bugs/reports/bug_new_field_shifts_ordinal_of_view.py`. Found by a tester of the engine, by trying siblings of a fixed bug.

**How it showed.** The view of the strongest device gave the weakest. 0.8.0 has it too.

**Cause.** `crates/sql/src/general/places.rs` looks at lists of names and at unions, and not at numbers in `ORDER BY`, or at `EXCEPT`.
