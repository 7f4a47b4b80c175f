# A new field with a name from a view's list breaks the view

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_new_field_with_a_views_name_breaks_it.py`.

`(device, power) AS SELECT * FROM t` gets 400 for every query once `t` has a field `power`.

`* EXCLUDE` in `crates/sql/src/general/ties.rs` leaves out only the names that the table has, so two columns get one name.
