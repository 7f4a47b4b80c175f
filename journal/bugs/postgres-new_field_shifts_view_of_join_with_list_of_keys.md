# New field shifts view of join with list of keys

Script: `tests/bugs/postgres/bug_new_field_shifts_view_of_join_with_list_of_keys.py`. Found by an independent tester of queries.

**How it showed.** A new field takes the first name of a view over `watched JOIN turbine USING (id)`, if `watched` has only the key.

**Cause.** `Growth::side_by_side` (crates/sql/src/general/places.rs) counts one fixed column for a steady first table, although `*` may show none of it.

**Fix.** The keys that a join may show elsewhere are taken off that first place too.
