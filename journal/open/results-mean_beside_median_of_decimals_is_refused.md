# Mean beside median of decimals is refused

Found by an independent tester of clients.

**How it showed.** `SELECT avg(price), median(price)` of a `DECIMAL` column gets 400 with "duplicate unqualified field name __call_1".

**Cause, as the tester read it.** crates/sql/src/mend/mod.rs, `Calls::add`, numbers its names from 0 in each pass of `replace_calls`. A second pass over one aggregate gives a name that the first has given.

**Attempts.** None yet.

**Test.** `tests/bugs/results/bug_mean_beside_median_of_decimals_is_refused.py`.
