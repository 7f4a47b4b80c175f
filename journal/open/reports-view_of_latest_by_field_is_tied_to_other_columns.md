# A view of current values by field is tied to other columns

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_view_of_latest_by_field_is_tied_to_other_columns.py`.

A view `(device, signal)` of `SELECT * FROM latest(…) WHERE field …` has times as its `signal`. With other names of fields, or `ORDER BY 1, 2`, it is refused. 0.8.0 is right.

`tied` in `crates/sql/src/general/ties.rs` lists the columns of a query that names no `field`, which are those of the table.
