# A final delete misses the table from before a drop

Script: `tests/bugs/past/bug_final_delete_misses_table_before_its_drop.py`. Found by the tester of the core.

A table was emptied with `DROP SERIES` and written again. A customer who was then erased with `--now` showed in a later restore and in the feed.

Cause: A final deletion is recorded for one table's ID (crates/catalog/src/draft/past.rs, `note_delete`), and the table that had the name before has another.
The copy (crates/catalog/src/past/copy.rs, `copy_table`) and the feed (crates/cuts/src/erased.rs) go by that ID. The command does not mention the other.
