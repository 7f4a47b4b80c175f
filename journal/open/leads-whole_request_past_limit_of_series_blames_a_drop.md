# Whole request past limit of series blames a drop

Found by an independent tester of 0.9.0.

**How it showed.** A request that must stand or fall whole, and passes the limit of series, is told that "a table or database was dropped", and leaves its table behind.

**Cause, as the tester read it.** crates/ingest/src/resolve/series.rs, `screen_asks`, judges only the first line that asks for each column, since `judge` in resolve.rs passes over lines that are `Covered`. The columns are committed, and `screen_rows` then refuses other lines. crates/ingest/src/receiver.rs, `write`, takes any refusal after a change of schema for the work of a drop.

**Attempts.** None yet.

**Test.** `tests/bugs/leads/bug_whole_request_past_limit_of_series_blames_a_drop.py`.
