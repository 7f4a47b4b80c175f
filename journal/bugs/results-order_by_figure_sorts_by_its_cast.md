# Order by figure sorts by its cast

Found by an independent tester of clients.

**How it showed.** `SELECT id, avg(kw)::int … ORDER BY avg(kw)` sorts by the cast and not by the mean, so a top three has other devices.

**Cause.** A cast has the name of its operand, and the planner finds a sort key among the results by that name.

**Fix.** A sort key that has such a namesake is computed as a result of its own, which a query around it leaves out (`parse/sorting/hidden.rs`).

**Cost.** Such a query is planned with every column of its tables.

**Test.** `tests/bugs/results/bug_order_by_figure_sorts_by_its_cast.py`. `tests/clients/test_meanings.py` has its siblings.
