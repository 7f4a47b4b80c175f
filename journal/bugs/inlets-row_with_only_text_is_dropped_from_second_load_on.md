# Row with only text is dropped from second load on

Found by an independent tester of 0.9.0.

**How it showed.** A row whose only reading is text is refused in a new table, but once a load has made that text a tag, it is dropped and counted as saved.

**Cause.** crates/frame/src/plan.rs, `Naming::plan`, sets `is_guessed_tag` only for a column that the table lacks, so the guard of journal/bugs/frames-three_ways_to_misfile.md works for one load only. crates/door/src/load/mod.rs, `Loaded::saved`, counts such rows.

**Fix.** Rows without a field are left out of every count. Two clients never see that count: HTTP gets 204, and ADBC's driver for PostgreSQL reports what it sent. For those, a load stops at its end if such a row's series has no row with a field, unless the sender has named the tags.

**Not chosen.** Refusing by every way: a silent device cannot be told from a text reading, and Flight, which most jobs use, cannot name tags.

**Cost.** By those two ways, a frame in which some device has nothing but NULL must name its tags or leave that device out.

**Test.** `tests/bugs/inlets/bug_row_with_only_text_is_dropped_from_second_load_on.py`.
