# A revoked operator merged rows

Script: `tests/bugs/rights/bug_revoked_operator_merges_rows.py`. Found by an independent tester of rights.

**How it showed.** The body of `/api/standby/merge` was written though it came 2 s after the revocation.

**Cause.** The token was checked only with the request's head.

**Fix.** The merge confirms it before each change, by the read of the tail that it makes anyway. `/api/standby/rejoin` does so once it has met the primary.

**Tests.** The script.
