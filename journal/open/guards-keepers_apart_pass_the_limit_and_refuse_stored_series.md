# Keepers apart pass the limit and refuse stored series

Found by an independent tester of 0.9.0.

**How it showed.** While one link is cut, a database takes twice its room for series, and a series that it has stored gets 400 as a new one.

**Cause, as the tester read it.** crates/limits/src/series/mod.rs, `ask_keepers`, takes the word of whichever keeper answers. In crates/limits/src/series/keeping.rs, `judge` gives away all the room, and refuses what its own book lacks, even when `tell_fellow` has been failing.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_keepers_apart_pass_the_limit_and_refuse_stored_series.py`.
