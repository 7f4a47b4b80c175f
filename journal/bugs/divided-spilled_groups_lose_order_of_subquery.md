# Spilled groups lose order of subquery

Found by an independent tester of 0.9.0.

**How it showed.** Once groups spill, `last_value`, `first_value`, `string_agg` and `array_agg` over a sorted subquery take each group's rows in another order.

**Cause.** The calls went by the arrival of rows, and the states of a group come back from several files in any order.

**Fix.** The subquery's sort keys are handed up as columns, and follow the groups' keys in one sort, so that the aggregate streams. Where it could not, they become the `ORDER BY` of each such call, or of a `DISTINCT ON`. Past a `LIMIT`, a union or `unnest` the key is a number for each row. An aggregate without groups cannot spill, and still goes by arrival. The special case for sorted correlated subqueries is gone.

**Attempts.** The first fix gave every call the keys, and [ran out of memory](divided-long_lists_of_a_sorted_subquery_get_400.md). With the keys in place, low thresholds showed two refusals of DataFusion's pool: to an aggregate that held nothing, and to a sorter that was copying under 1 MiB into one batch. Both are now granted.

**Cost.** The sort has more keys. Where calls take them, `array_agg` and `string_agg` hold a key beside each value, and `last_value` takes any of the rows that tie. `string_agg` with an `ORDER BY` of its own beside one that takes the subquery's gets 400, as two with different orders do.

**Test.** `tests/bugs/divided/bug_spilled_groups_lose_order_of_subquery.py`. `tests/clients/test_thresholds.py` finds it too, in a build without the fix.
