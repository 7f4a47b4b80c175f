# Spilled count of distinct gives group twice

Found by an independent tester of 0.9.0.

**How it showed.** `count(DISTINCT …)` by site gives a small site in two rows, each with a part of its count, when a large site beside it makes the groups spill.

**Cause, as the tester read it.** That of bug_shuffled_groups_come_twice.py, by another way. `merge_or_spill` in crates/sql/src/fetch/merge.rs deals the groups into `FrameBins`, which strings the rows of many frames together. The large plant's bin is a pass by itself, so the small plant's pass is one frame, and `merge_until` takes a lone frame to have each group once (`needs_no_merge`).

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_spilled_count_of_distinct_gives_group_twice.py`.
