# Restart cuts off long load

Found by an independent tester of 0.9.0.

**How it showed.** A planned restart cuts off a load that was begun while the node was ready, and gives it no answer.

**Cause, as the tester read it.** crates/server/src/lib.rs `serve_and_drain` waits for open requests only until `query_time + FINISH_MARGIN`. That bound was true of every request until 0.9.0: a query has its time limit, and a write's body 90 s. A load (crates/door/src/load) has no bound, and the drain does not know of it.

**Attempts.** None yet.

**Test.** `tests/bugs/record/bug_restart_cuts_off_long_load.py`.
