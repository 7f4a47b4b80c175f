# A final drop by pattern spares fields of a dropped table

Script: `tests/bugs/past/bug_final_drop_by_pattern_spares_fields_of_dropped_table.py`. Found by an independent tester of the core.

After `field drop --match 'gps_*' --now`, the feed, a restore and an undrop showed `gps_home`, which only the dropped table of that name had.

Cause: The pattern is matched with the living table alone (crates/server/src/routes/configure/columns.rs), and `drop_from_namesakes` gets only those names.
