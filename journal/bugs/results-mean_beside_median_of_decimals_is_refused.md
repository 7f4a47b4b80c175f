# Mean beside median of decimals is refused

Found by an independent tester of clients.

**How it showed.** `SELECT avg(price), median(price)` of a `DECIMAL` column gets 400 with "duplicate unqualified field name __call_1".

**Cause.** Two passes over one aggregate gave their calls the same name.

**Fix.** A call takes a name that the node does not have.

**Cost.** None.

**Test.** `tests/bugs/results/bug_mean_beside_median_of_decimals_is_refused.py`.
