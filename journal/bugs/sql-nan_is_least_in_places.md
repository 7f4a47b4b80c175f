# NaN was the least number among constants, in arrays and in as-of joins

Script: `tests/bugs/sql/bug_nan_is_least_in_places.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** `0.0 / 0.0 > 1` was false.

**Cause.** Floats were given one form only after the optimiser, which had folded constants by their bits. Arrays and as-of joins were not
covered.

**Fix.** An optimiser rule mends constant operands before each pass that folds them, so it also sees constants that meet only once
subqueries are merged. They are then folded, so push-down sees the same forms. The array functions that compare, as-of joins and DISTINCT ON
are mended with the rest. It costs planned queries one more walk for each such pass.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
