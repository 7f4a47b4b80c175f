# `/` kept the fraction of integers from `VALUES` or `unnest`

- **Found by** a tester of unsigned arithmetic, for `VALUES`. The fixer found `unnest` by reading.
- **How it showed:** `x / 2` over `VALUES (18446744073709551615), (-3)` gave -1.5, where a union of the same gives -1.
- **Cause:** an unsigned and a signed integer meet as a decimal, which counts as an integer unless the query asked for a decimal. `mend/lineage.rs` presumed that it had, for every column of those two steps.
- **Fix:** it follows the cells of `VALUES`, without the planner's casts, and the input of `unnest`. It costs nothing.
- **Tests:** `tests/bugs/sql/bug_unsigned_division_in_values.py`, and `unsigned_and_signed_integers_together_are_integers` in `crates/sql`.
