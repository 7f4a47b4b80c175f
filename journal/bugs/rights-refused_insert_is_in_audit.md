# A refused `INSERT` was in the audit trail

Script: `tests/bugs/rights/bug_refused_insert_is_in_audit.py`. Found by an independent tester of rights.

**How it showed.** It got 403 and saved nothing, and was listed as having inserted its rows.

**Cause.** Its deed was committed without a look at its grant, which only the write of its points took.

**Fix.** See [the design](../permits.md). The deed's commit confirms the grant. A write that fails after that still leaves the row.

**Tests.** The script.
