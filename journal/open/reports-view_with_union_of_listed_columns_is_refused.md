# View with union of listed columns is refused

Script: `tests/bugs/reports/bug_view_with_union_of_listed_columns_is_refused.py`. Found by a tester of the engine, by comparing this build
with 0.8.0.

**How it showed.** After the upgrade from 0.8.0, a stored view gets 400 for a `UNION` whose columns are listed, and which no new field can
shift. 0.8.0 does not have it.

**Cause.** Once any set operation has such a `*`, `check_unions` (crates/sql/src/general/places.rs) tests every union of the plan.
