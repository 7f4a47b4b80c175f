# Label does not filter a total

Found by an independent tester of clients.

**How it showed.** `WHERE` on the label of a total, as in `SELECT 'north' AS site, count(*) … UNION ALL …`, leaves that total in the answer as 0 or NULL.

**Cause, as the tester read it.** DataFusion's `push_down_filter` puts the label's constant into the condition, which then names no column. At an aggregate it pushes down each condition all of whose columns are keys, and that holds of one with none. Without `GROUP BY`, an aggregate gives a row of no rows.

**Attempts.** None yet.

**Test.** `tests/bugs/results/bug_label_does_not_filter_a_total.py`.
