# Line that expires as it is written leaves its table

Found by an independent tester of 0.9.0.

**How it showed.** A line that passes its retention period while it is written gets 400, and leaves its new table behind.

**Cause, as the tester read it.** the home takes the first line by its clock and is granted the table, and gives the text back since the other line is refused (crates/ingest/src/resolve.rs, `round` and `wish`). The receiver judges the line again, later, and finds it expired. crates/ingest/src/progress.rs, `is_too_late_for`, allows for the home's columns only if the database's terms have changed, and not for the passing of time.

**Attempts.** None yet.

**Test.** `tests/bugs/leads/bug_line_that_expires_as_it_is_written_leaves_its_table.py`.
