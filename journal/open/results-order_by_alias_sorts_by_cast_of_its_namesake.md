# Order by alias sorts by cast of its namesake

Found by an independent tester of clients.

**How it showed.** `SELECT time::date AS day, max(time) AS time … GROUP BY 1 ORDER BY time` sorts by the day, so a `LIMIT` gives other rows than the latest.

**Cause, as the tester read it.** a cast has the name of its column, so the aggregate's key is called `meter.time`. DataFusion's `rewrite_sort_cols_by_aggs` qualifies the sort's `time` against the tables below, gets that text, and finds the cast under it in the select list.

**Attempts.** None yet.

**Test.** `tests/bugs/results/bug_order_by_alias_sorts_by_cast_of_its_namesake.py`.
