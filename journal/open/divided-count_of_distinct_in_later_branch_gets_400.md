# Count of distinct in later branch gets 400

Found by an independent tester of 0.9.0.

**How it showed.** `count(DISTINCT …)` of many numbers gets 400 for memory in a later branch of `UNION ALL`, though it is answered alone.

**Cause, as the tester read it.** The scan guesses that the field has few values (`Fetch::is_a_guess`), and holds the whole set. `start_general` in crates/sql/src/route.rs takes the guess back only until the query's first batch, which the earlier branch gives. One group's set cannot be dealt into bins.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_count_of_distinct_in_later_branch_gets_400.py`.
