# A cursor outlived its grant

Script: `tests/bugs/rights/bug_fetch_outlives_its_grant.py`. Found by an independent tester of rights.

**How it showed.** `FETCH` gave a dropped database's rows to a token that had lost its grant on it.

**Cause.** A small result's query has ended by then, and a fetch confirmed only the token.

**Fix.** See [the design](../permits.md). The cursor keeps its statement's permit. Each fetch confirms it, for a read of the log's tail.

**Tests.** The script, and `bug_portal_outlives_its_grant.py`.
