# A switch and a promotion were not in the audit trail

Script: `tests/bugs/rights/bug_switch_and_promotion_are_not_in_audit.py`. Found by an independent tester of rights.

**How it showed.** Nobody could tell who had ordered them, or `standby forget`.

**Cause.** They do not commit through the door, which signs.

**Fix.** They, and a merge of stranded rows, note their deed afterwards, since a closed site takes none. If the node stops in between, the row is missing.

**Tests.** The script.
