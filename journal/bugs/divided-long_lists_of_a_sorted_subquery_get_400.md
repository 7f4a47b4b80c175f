# Long lists of a sorted subquery get 400

Found by an independent tester of the fixes.

**How it showed.** `string_agg` and `array_agg` over a sorted subquery get 400 with DataFusion's words if the groups are few and large, where 0.9.0 answers.

**Cause.** The first fix of a subquery's order gave each call the keys, which it held beside each value.

**Fix.** The rows are sorted by the groups' keys and then the subquery's, so the aggregate holds one group at a time and cannot spill. Calls take the keys only where it could not stream: with grouping sets, keys of floats, gap filling, a correlated subquery, or another call's own order.

**Cost.** The sort has more keys.

**Test.** `tests/bugs/divided/bug_long_lists_of_a_sorted_subquery_get_400.py`.
