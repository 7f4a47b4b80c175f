# Time in CET does not find its own row

Found by an independent tester of the fixes.

**How it showed.** A row that was saved at '2025-07-01 10:00:00 CET' is not found by that very text, since queries still read it an hour earlier in summer.

**Cause, as the tester read it.** crates/assets/src/zones.rs reads an abbreviation as its fixed offset only for values that are converted to be saved. A query's text is cast by Arrow, which takes CET for the region.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_time_in_cet_does_not_find_its_own_row.py`.
