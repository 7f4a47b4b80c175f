# A sum of integers left the calls beside it unmended

- **Found by** the author of groups by fields, whose random test compares the owners' answers with the plain plan's. The plain one was wrong.
- **How it showed:** beside a sum of integers, a moving sum of floats gave 0 after a huge value had passed, a percentile kept six digits, and `min` gave NaN.
- **Cause:** `exact_sums` replaces an aggregate or a window by a projection of it. The rules that followed in the same pass were given that projection, and never saw the node.
- **Fix:** it has a pass of its own, which costs one more walk of the plan. The other rewrites that add such a projection come last in their passes.
- **Tests:** `tests/bugs/sql/bug_integer_sum_spoils_its_neighbours.py`, and `calls_beside_a_sum_of_integers_are_mended_too` in `crates/sql`.
