# Load refuses for good rows that fit

Found by an independent tester of 0.9.0.

**How it showed.** A load gets 400 for rows that fit its table, if another client makes one of its columns while it is sent. The same request then gets 204.

**Cause.** crates/server/src/routes/write_table.rs `load` reads the table's columns once, before the body, and crates/frame/src/cutter.rs makes one `Plan` of them for the whole load. crates/ingest then judges the converted frame by the present catalog, as if the plan's types were the client's, and refuses for good.

**Fix.** When rows of a frame are refused, the table's columns are read again. If one has another kind than the frame was converted to, the load ends with 503, or 504 if it has saved rows.

**Not chosen.** Converting anew would need the batches as they were sent, which are dropped to save memory.

**Cost.** One read of the catalog for each frame with a refusal. The client sends the load again.

**Test.** `tests/bugs/record/bug_load_refuses_for_good_rows_that_fit.py`.
