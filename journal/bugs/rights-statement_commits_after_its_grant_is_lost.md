# A statement took effect after its grant was lost

Script: `tests/bugs/rights/bug_statement_commits_after_its_grant_is_lost.py`. Found by an independent tester of rights.

**How it showed.** A slow `UPDATE` changed a row of a policy that had stopped being the default meanwhile.

**Cause.** A commit confirmed only that the token existed.

**Fix.** See [the design](../permits.md). It confirms the statement's permit.

**Tests.** The script.
