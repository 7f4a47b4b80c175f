# An undrop took an earlier drop for the last

Script: `tests/bugs/erasing/bug_undrop_takes_older_drop.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** After `--undo-window` was lowered, `table undrop` brought back the first of two tables.

**Cause.** Drops were ordered by their deadlines, which come from the window and clock of whichever node took the request.

**Fix.** `drop_order` goes by the entry that hid each, which the catalog already kept. Rollups have no such entry and go by their IDs, which is wrong
only if an older one was undropped under the name of a newer one and dropped again. No cost.

**Tests.** The script, and `the_last_drop_is_the_one_in_the_later_entry_whatever_its_deadline` in `crates/catalog/tests/catalog/families.rs`.
