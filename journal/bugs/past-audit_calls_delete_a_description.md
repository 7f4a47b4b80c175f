# The audit trail called a delete a description

Found by an independent tester of the core. `tests/bugs/past/bug_audit_calls_delete_a_description.py` shows it.

**How it showed.** Every delete that can be undone was on record as `delete rows, describe`. No release had it.

**Cause.** Any note counted as a description, and so did the offer of its undo.

**Fix.** That note is passed over.

**Tests.** The script.
