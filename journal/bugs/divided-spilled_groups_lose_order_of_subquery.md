# Spilled groups lose order of subquery

Found by an independent tester of 0.9.0.

**How it showed.** Once groups spill, `last_value`, `first_value`, `string_agg` and `array_agg` over a sorted subquery take each group's rows in another order.

**Cause.** The calls went by the arrival of rows, and the states of a group come back from several files in any order.

**Fix.** The subquery's sort keys are handed up as columns, and become the `ORDER BY` of each such call, or of a `DISTINCT ON`. Past a `LIMIT`, a union or `unnest` the key is a number for each row. An aggregate without groups cannot spill, and still goes by arrival. The special case for sorted correlated subqueries is gone.

**Attempts.** Sorting by the group's keys first would have let the aggregate stream, but only while DataFusion sees that order, which is another guess. With the keys in place, low thresholds showed two refusals of DataFusion's pool: to an aggregate that held nothing, and to a sorter that was copying under 1 MiB into one batch. Both are now granted.

**Cost.** `array_agg` and `string_agg` hold a key beside each value. `first_value` and `last_value` need no sort any more. `string_agg` with an `ORDER BY` of its own beside one that takes the subquery's gets 400, as two with different orders do.

**Test.** `tests/bugs/divided/bug_spilled_groups_lose_order_of_subquery.py`. `tests/clients/test_thresholds.py` finds it too, in a build without the fix.
