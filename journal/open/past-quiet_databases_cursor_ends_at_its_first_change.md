# A quiet database's cursor ends at its first change

Script: `tests/bugs/past/bug_quiet_databases_cursor_ends_at_its_first_change.py`, which takes seven minutes. Found by an independent tester of the core.

A cursor got 410 a moment after the first change that it had not passed, where it must last five minutes. Only another database had been written before.

Cause: The janitor (crates/shard/src/past/janitor.rs) deletes a shared stream's tables of contents by age, and the cursor needs them to pass other databases' slots.
