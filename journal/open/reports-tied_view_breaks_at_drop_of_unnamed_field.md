# A tied view breaks at the drop of a field that it never named

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_tied_view_breaks_at_drop_of_unnamed_field.py`.

`SELECT * FROM sites JOIN t USING (id) ORDER BY 1` gets 400 as a view once any field of `t` is dropped. In 0.8.0 it goes on.

`Growth::mixed` in `crates/sql/src/general/places.rs` fixes no place of a join, so the stored text lists every column.
