# Order by alias sorts by cast of its namesake

Found by an independent tester of clients.

**How it showed.** `SELECT time::date AS day, max(time) AS time … GROUP BY 1 ORDER BY time` sorts by the day, so a `LIMIT` gives other rows than the latest.

**Cause.** A cast has the name of its column, and the planner finds a sort key among the results by that name.

**Fix.** A sort key that has such a namesake is computed as a result of its own, which a query around it leaves out (`parse/sorting/hidden.rs`).

**Attempts.** Giving the cast a name of its own would have renamed the result, and kept owners from grouping by it.

**Cost.** Such a query is planned with every column of its tables.

**Test.** `tests/bugs/results/bug_order_by_alias_sorts_by_cast_of_its_namesake.py`. `tests/clients/test_meanings.py` has its siblings.
