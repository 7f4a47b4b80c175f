# A restore to just after an undone delete was refused

Found by a tester of the fixes. `tests/bugs/past/bug_restore_to_undone_delete_is_refused.py` shows it.

**How it showed.** 409 for a cut bucket. No release had it.

**Cause.** The scrub kept figures only for the deletes that were in force or could be undone.

**Fix.** It also reads the entries under which the past has lists, which every undelete leaves.

**Tests.** The script.
