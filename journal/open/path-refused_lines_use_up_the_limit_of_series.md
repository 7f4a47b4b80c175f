# Refused lines use up the limit of series

Found by an independent tester of 0.9.0.

**How it showed.** Lines that get 400 for the limit of columns still count towards the limit of series, so a sound new device is refused in a database with one series.

**Cause, as the tester read it.** crates/ingest/src/resolve.rs, `round`, has `screen_asks` admit the lines' series before `commit` asks for their columns. If the catalog then refuses a line, nothing gives its place back. crates/limits/src/series/keeping.rs keeps what was admitted in the last 6 s even across a census, and `judge` refuses by that book without waiting for a census unless something was erased.

**Attempts.** None yet.

**Test.** `tests/bugs/path/bug_refused_lines_use_up_the_limit_of_series.py`.
