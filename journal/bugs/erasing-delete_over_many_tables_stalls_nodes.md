# A delete over thousands of tables froze the coordinator

Script: `tests/bugs/erasing/bug_delete_over_many_tables_stalls_nodes.py`. Found by an independent test of the fixes to names, drops and erasing.

**How it showed.** `DELETE WHERE time < …` over 3,000 measurements stopped the coordinator for 36 s in a dev build, and healthy nodes were evicted. It
came with the fix that commits all of a statement in one intent.

**Cause.** A draft stops at the first table that is not loaded, and begins again once it is. With one intent that was one restart for each table. Each
deletion also counted those of the whole database by walking its tables.

**Fix.** When an intent lacks one table, the coordinator loads all that it erases from, and drafts once more. A database keeps its count of deletions.
In the script, `/health` now takes under 0.1 s.

An older coordinator still works the old way. So while releases are mixed, a statement of more than 256 changes is committed in parts of that size.

**Cost.** In a roll such a statement can stop partway, as any could on 0.5.0, and its error says so.

**Tests.** The script.
