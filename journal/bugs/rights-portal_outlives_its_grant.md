# A suspended portal outlived its grant

Script: `tests/bugs/rights/bug_portal_outlives_its_grant.py`. Found by the fixer of [the same hole in `FETCH`](rights-fetch_outlives_its_grant.md).

**How it showed.** On 0.8.0, asyncpg's cursor gave 999 more rows after the drop.

**Cause.** The same.

**Fix.** The same, at each `Execute` that resumes a portal. Another portal of the connection goes on.

**Tests.** The script.
