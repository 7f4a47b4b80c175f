# Prepared change is logged as made

Found by an independent tester of 0.9.0.

**How it showed.** A `DELETE` that a reader only prepares over Flight is in the access log as a change that succeeded.

**Cause, as the tester read it.** crates/door/src/reading.rs, `note_query`, takes an entry for a change by its text, also when the engine only describes the statement. The PostgreSQL port spares such a line (`only_if_amiss` in `Session::plan`), and Flight does not.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_prepared_change_is_logged_as_made.py`.
