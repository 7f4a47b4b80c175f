# A final retention or drop of a field misses the table from before a drop

Script: `tests/bugs/past/bug_final_retention_misses_table_before_its_drop.py`. Found by an independent tester of the past.

After `DROP SERIES`, a restore and the feed showed what `table retain --now` and `field drop --now` had erased. 0.8.0 has it too.

Cause: Only a delete is repeated in the dropped tables of its name (crates/catalog/src/draft/past.rs).
