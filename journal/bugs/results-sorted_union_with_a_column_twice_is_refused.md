# Sorted union with a column twice is refused

Found by an independent tester of clients.

**How it showed.** A sorted `UNION ALL` gets 400 with a dump of its plan if a branch shows one column twice, as `time AS began, time AS ended` does.

**Cause.** DataFusion sorts each branch by only one of two equal columns, and then refuses its own plan, since the union lacks the order by both.

**Fix.** A union of which a branch has equal columns is sorted as one stream (`general/unique.rs`). A later branch may also list one column twice without an alias.

**Cost.** Such a union's branches are no longer sorted side by side.

**Test.** `tests/bugs/results/bug_sorted_union_with_a_column_twice_is_refused.py`.
