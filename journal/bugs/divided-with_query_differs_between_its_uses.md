# With query differs between its uses

Found by an independent tester of 0.9.0.

**How it showed.** A large `WITH` query has other rows at each of its two uses, so "the hour whose total is the greatest" is no hour at all.

**Cause.** The planner puts a copy at each use, and two runs add floats in other orders, break ties otherwise and draw other random numbers.

**Fix.** A step of a `WITH` query or a view that may differ between runs is computed once for all uses (`general/once`): a `LIMIT`, a window, `DISTINCT ON`, an as-of join, a volatile function, and any aggregate but counts, extremes, selectors and exact sums. It is divided and lent like any other, and its rows go on in a file. Steps that only pick and join rows give the same ones at each use, and stay in place.

**Attempts.** DataFusion's `AS MATERIALIZED` was read and not used: it hides the query from the rules that follow times and ranges down a plan, and takes no condition from its uses.

**Cost.** Such a step is computed in full before its first row is used. It takes the uses' conditions as alternatives and as one range, and a join no longer narrows it. It runs once where it ran twice.

**Test.** `tests/bugs/divided/bug_with_query_differs_between_its_uses.py`. `tests/clients/test_thresholds.py` finds it too, in a build without the fix.
