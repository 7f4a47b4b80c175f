# A view of 0.8.0 that sorts by an unmoved place is refused

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_older_view_sorted_by_unmoved_place_is_refused.py`.

After an upgrade, `SELECT *, kw * 2 FROM t ORDER BY 1` and `SELECT * FROM sites JOIN t USING (id) ORDER BY 1` get 400 as views, though the table has never changed.

`Growth::mixed` in `crates/sql/src/general/places.rs` forgets which places are fixed as soon as there is a second part.
