# A final delete misses the database from before a drop

Script: `tests/bugs/past/bug_final_delete_misses_database_before_its_drop.py`. Found by an independent tester of the past.

A restore showed an erased customer, after the database had been dropped and made anew. 0.8.0 has it too.

Cause: `delete_from_namesakes` (crates/catalog/src/draft/past.rs) looks within one database, and a restore goes by the name.
