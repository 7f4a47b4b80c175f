# A query outlived the grant on its policy

Script: `tests/bugs/rights/bug_query_outlives_grant_on_dropped_policy.py`. Found by an independent tester of rights.

**How it showed.** A download of a dropped policy went on to its end, if the token could also read the policy's database.

**Cause.** The review of running queries did not know by which grant a policy was opened.

**Fix.** See [the design](../permits.md). The permit notes that grant.

**Tests.** The script.
