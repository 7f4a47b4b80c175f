# A quiet database's cursor ended at its first change

Found by an independent tester of the past. `tests/bugs/past/bug_quiet_databases_cursor_ends_at_its_first_change.py` shows it.

**How it showed.** It got 410 a moment after that change.

**Cause.** Only the tables of contents told that a run of slots had none of its rows, and they expire by age.

**Fix.** Before it deletes them, the coordinator notes in one object where each database last had rows in them. A cursor beyond that passes the run.
What a coordinator of 0.8.0 deletes is not noted, and ends such a cursor as before.

**Cost.** A get for each table of contents that expires, and a put for each stream at each pass.

**Tests.** The script, and `crates/shard/tests/shard/restores.rs`.
