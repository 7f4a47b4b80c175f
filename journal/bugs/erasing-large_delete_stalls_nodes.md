# A delete of thousands of series froze the coordinator

Script: `tests/bugs/erasing/bug_large_delete_stalls_nodes.py`. Found by an independent test of the fixes to names, drops and erasing.

**How it showed.** A `DELETE` that matched 19,000 series stopped the coordinator, and then its successor, for 6 to 8 s in a dev build.

**Cause.** The draft held on to the database while it wrote each deletion, so each copied all the earlier ones of its table. It also
[began again for each table](erasing-delete_over_many_tables_stalls_nodes.md).

**Fix.** It lets go first, and the list grows in place. In the script, `/health` now takes at most 0.1 s. The two fixes were measured only together.

**Tests.** The script.
