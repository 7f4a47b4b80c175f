# Order by place of computed figure refused

Script: `tests/bugs/sql/bug_order_by_place_of_computed_figure_refused.py`. Found by an independent tester of queries.

**How it showed.** `SELECT id, sum(kw) / 1000 … GROUP BY id ORDER BY 2` gets 400, as does any place in `ORDER BY` of an unnamed expression over aggregates.

**Cause.** The planner makes the place a column with the name of the whole expression, and then looks for that among the groups and aggregates. It resolves only aliases first.

**Fix.** The place is replaced by its expression, unless that has a window, a subquery or the name of an alias.
