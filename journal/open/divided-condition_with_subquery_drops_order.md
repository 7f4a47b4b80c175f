# Condition with subquery drops order

Found by an independent tester of 0.9.0.

**How it showed.** A condition with `IN (SELECT …)` or `EXISTS` drops the order of the subquery that it filters, so a `LIMIT` gives other rows than the top ones.

**Cause, as the tester read it.** `visit` in crates/sql/src/general/orders.rs keeps the sort, since it sees only a filter above it. The optimiser then makes that filter a semi, anti or mark join. `keep_sorts` protects a sort only under an aggregate or a window, so DataFusion drops it below the join: `EXPLAIN` shows no sort at all.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_condition_with_subquery_drops_order.py`.
