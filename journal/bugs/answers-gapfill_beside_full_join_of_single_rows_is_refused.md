# Gap filling beside a full join of single rows was refused

Script: `tests/bugs/answers/bug_gapfill_beside_full_join_of_single_rows_is_refused.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 400. 0.8.0 was right.

**Cause.** DataFusion counts at most one row for such a join, so its column became a scalar subquery, which had two.

**Fix.** Such a join gives no bound, unless it is `ON true`.
