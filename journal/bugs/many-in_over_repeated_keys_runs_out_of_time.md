# In over repeated keys runs out of time

Found by an independent tester of 0.9.0.

**How it showed.** `IN (SELECT …)` and `EXISTS` look at every pair of rows with one key, so "the readings of the sites that had an alarm" runs out of time.

**Cause.** A join that only asks for a match looked at every pair of rows with one key.

**Fix.** A subquery that reads one table is grouped by its keys first, which owners do for tags (`general/matches.rs`). One with a further test of the outer row, a condition that owners cannot apply, or the time among several keys is joined as before.

**Cost.** One more aggregate where the keys are a field or the time.

**Test.** `tests/bugs/many/bug_in_over_repeated_keys_runs_out_of_time.py`.
