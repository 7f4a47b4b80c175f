# Dropped namesakes use up a database's final deletes

Script: `tests/bugs/past/bug_dropped_namesakes_use_up_final_deletes.py`. Found by an independent tester of the core.

A table had been dropped and filled 999 times. After 100 final deletes from it, the database refused the next with 400, for its limit of 100,000. 0.8.0 takes it.

Cause: `delete_from_namesakes` (crates/catalog/src/draft/past.rs) makes a deletion for each dropped table, and each counts.
