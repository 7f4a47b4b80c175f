# Sorted union with a column twice is refused

Found by an independent tester of clients.

**How it showed.** A sorted `UNION ALL` gets 400 with a dump of its plan if a branch shows one column twice, as `time AS began, time AS ended` does.

**Cause, as the tester read it.** DataFusion pushes the sort into the branches, and each leaves out the key that equals an earlier one. The union's order is then taken to be the shorter one, and its `SanityCheckPlan` refuses the merge above.

**Attempts.** None yet.

**Test.** `tests/bugs/results/bug_sorted_union_with_a_column_twice_is_refused.py`.
