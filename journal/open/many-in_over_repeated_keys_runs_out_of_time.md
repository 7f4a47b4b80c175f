# In over repeated keys runs out of time

Found by an independent tester of 0.9.0.

**How it showed.** `IN (SELECT …)` and `EXISTS` look at every pair of rows with one key, so "the readings of the sites that had an alarm" runs out of time.

**Cause, as the tester read it.** `Lookup::new` in crates/sql/src/general/runs/lookup.rs gives up on a held side that has a key twice, even for a semi or anti join without a filter. `Pairs::matches` in runs/pairs.rs then makes all 10^11 pairs, only to mark rows that are marked already. DataFusion's own join, which runs `NOT IN`, walks the same chains.

**Attempts.** None yet.

**Test.** `tests/bugs/many/bug_in_over_repeated_keys_runs_out_of_time.py`.
