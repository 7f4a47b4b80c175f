# Load refuses for good rows that fit

Found by an independent tester of 0.9.0.

**How it showed.** A load gets 400 for rows that fit its table, if another client makes one of its columns while it is sent. The same request then gets 204.

**Cause, as the tester read it.** crates/server/src/routes/write_table.rs `load` reads the table's columns once, before the body, and crates/frame/src/cutter.rs makes one `Plan` of them for the whole load. crates/ingest then judges the converted frame by the present catalog, as if the plan's types were the client's, and refuses for good.

**Attempts.** None yet.

**Test.** `tests/bugs/record/bug_load_refuses_for_good_rows_that_fit.py`.
