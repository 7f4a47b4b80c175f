# Order by figure sorts by its cast

Found by an independent tester of clients.

**How it showed.** `SELECT id, avg(kw)::int … ORDER BY avg(kw)` sorts by the cast and not by the mean, so a top three has other devices.

**Cause, as the tester read it.** a cast has the name of its operand. DataFusion's sort refers to the aggregate as the column `max(meter.n)`, and the select list, which is searched first, has the cast under that name.

**Attempts.** None yet.

**Test.** `tests/bugs/results/bug_order_by_figure_sorts_by_its_cast.py`.
