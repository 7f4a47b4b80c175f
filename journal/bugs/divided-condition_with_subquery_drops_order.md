# Condition with subquery drops order

Found by an independent tester of 0.9.0.

**How it showed.** A condition with `IN (SELECT …)` or `EXISTS` drops the order of the subquery that it filters, so a `LIMIT` gives other rows than the top ones.

**Cause.** The optimiser makes a join of the subquery in a condition or a select list, and drops a sort below a join.

**Fix.** The sort is moved above any such step, with its keys as further columns.

**Cost.** The rows are sorted, as they had to be.

**Test.** `tests/bugs/divided/bug_condition_with_subquery_drops_order.py`. `tests/clients/test_thresholds.py` finds it too, in a build without the fix.
