# Row with only text is dropped from second load on

Found by an independent tester of 0.9.0.

**How it showed.** A row whose only reading is text is refused in a new table, but once a load has made that text a tag, it is dropped and counted as saved.

**Cause, as the tester read it.** crates/frame/src/plan.rs, `Naming::plan`, sets `is_guessed_tag` only for a column that the table lacks, so the guard of journal/bugs/frames-three_ways_to_misfile.md works for one load only. crates/door/src/load/mod.rs, `Loaded::saved`, counts such rows.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_row_with_only_text_is_dropped_from_second_load_on.py`.
