# Usage passed to another tenant in a `rejoin`

Script: `tests/bugs/rights/bug_usage_passes_to_other_tenant_in_rejoin.py`. Found by an independent tester of rights.

**How it showed.** A tenant saw another database's writes as its own.

**Cause.** Figures go by ID, and the two sites had given one ID to different databases.

**Fix.** A node forgets its figures when it begins to serve as a standby, unless that follows a switch.

**Tests.** The script.
