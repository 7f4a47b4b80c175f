# Count of distinct in later branch gets 400

Found by an independent tester of 0.9.0.

**How it showed.** `count(DISTINCT …)` of many numbers gets 400 for memory in a later branch of `UNION ALL`, though it is answered alone.

**Cause.** A scan's guess that a field has few values could be taken back only until the query's first row, which another branch gave at once.

**Fix.** Scans that merge such a guess, or pick among a group's series, are run up to their first rows before the plan starts (`Physical::start`). Making no guess under a union would have cost every such query its push-down.

**Cost.** The query's first row waits for those scans, also under a `LIMIT`. Several of them are merged on one thread.

**Test.** `tests/bugs/divided/bug_count_of_distinct_in_later_branch_gets_400.py`. `tests/clients/test_thresholds.py` compares such queries with DuckDB past the thresholds.
