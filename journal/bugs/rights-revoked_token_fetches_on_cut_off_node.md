# A revoked token fetched on a node that was cut off

Script: `tests/bugs/rights/bug_revoked_token_fetches_on_cut_off_node.py`. Found by an independent tester of rights.

**How it showed.** `FETCH` gave 999 rows 6 s after the revocation.

**Cause.** It went by the catalog at hand, however old.

**Fix.** See [the design](../permits.md). A fetch reads the log's tail, and fails if it cannot. `SHOW`, `SET` and `BEGIN`, which give no data, still go by the catalog at hand.

**Tests.** The script.
