# Label does not filter a total

Found by an independent tester of clients.

**How it showed.** `WHERE` on the label of a total, as in `SELECT 'north' AS site, count(*) … UNION ALL …`, leaves that total in the answer as 0 or NULL.

**Cause.** The optimiser pushes a condition that names no column below an aggregate without keys, which gives a row even of none.

**Fix.** No condition is pushed below an aggregate without keys or with grouping sets.

**Cost.** None.

**Test.** `tests/bugs/results/bug_label_does_not_filter_a_total.py`. `tests/clients/test_meanings.py` has its siblings.
