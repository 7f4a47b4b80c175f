# A dropped table's rollup refuses a final delete

Script: `tests/bugs/past/bug_dropped_tables_rollup_refuses_final_delete.py`. Found by an independent tester of the past.

`delete --now` got 400 for a table that has neither a period nor a rollup. 0.8.0 carries it out.

Cause: `delete_from_namesakes` (crates/catalog/src/draft/past.rs) runs `check_rollups_follow` for the dropped table of that name.
