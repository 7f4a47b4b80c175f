# A late statement undid a later one

Script: `tests/bugs/postgres/bug_late_statement_undoes_later_one_that_changed_nothing.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** An `UPDATE` that got 40003 took effect after the one that was meant to take it back.

**Cause.** Statements were not announced, and one that changed nothing did not move the table's version.

**Fix.** See [the design](../gate-for-changes.md). They are announced, which costs an entry each.

**Tests.** The script.
