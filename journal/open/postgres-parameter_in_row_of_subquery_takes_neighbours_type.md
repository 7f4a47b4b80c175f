# A parameter in a subquery's row takes its neighbour's type

Script: `tests/bugs/postgres/bug_parameter_in_row_of_subquery_takes_neighbours_type.py`. Found by a tester of clients and SQL, by reading how parameters are typed.

**How it showed.** A `DELETE` by `(id, revision) IN (SELECT $1, max(revision) …)` with `007` also took the key `7`. 0.8.0 had it right.

**Cause.** `alike` in `crates/postgres/src/params/places.rs` takes the subquery's columns for peers of one another.
