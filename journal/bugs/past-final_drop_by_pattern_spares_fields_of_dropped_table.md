# A final drop by pattern spared the fields of a dropped table

Found by an independent tester of the past. `tests/bugs/past/bug_final_drop_by_pattern_spares_fields_of_dropped_table.py` shows it.

**How it showed.** A field that only the dropped namesake had showed in the feed, a restore and an undrop.

**Cause.** The pattern was matched with the living table's fields, and only their names went on.

**Fix.** The pattern goes to the coordinator as a hint, which 0.8.0 passes over. Fields that had been dropped from a namesake are destroyed too.

**Tests.** The script, with and without `--control`.
