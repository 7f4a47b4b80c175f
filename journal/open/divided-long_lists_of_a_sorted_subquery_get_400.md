# Long lists of a sorted subquery get 400

Found by an independent tester of the fixes.

**How it showed.** `string_agg` and `array_agg` over a sorted subquery get 400 with DataFusion's words if the groups are few and large, where 0.9.0 answers.

**Cause, as the tester read it.** `with_order_stated` in crates/sql/src/general/orders.rs gives each such call the sort's keys as its own `ORDER BY`. The call then holds the keys beside each value, in an accumulator that is far larger than the list. The groups spill, and one group's state is too large to be merged: "Cannot merge sorted runs", or "Failed to allocate additional … for FinalHashAggregateStream".

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_long_lists_of_a_sorted_subquery_get_400.py`.
