# A draining node served a revoked token's query to its end

Script: `tests/bugs/access/bug_revoked_query_survives_drain.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** After SIGTERM, a download of 69 MB went on although its token was revoked.

**Cause.** The sweep ran in the same `select!` as the listener, and stopped when the port closed.

**Fix.** It runs until the node has left.

**Cost.** None.

**Tests.** The script.
