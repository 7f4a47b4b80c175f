# Restart cuts off long load

Found by an independent tester of 0.9.0.

**How it showed.** A planned restart cuts off a load that was begun while the node was ready, and gives it no answer.

**Cause.** crates/server/src/lib.rs `serve_and_drain` waits for open requests only until `query_time + FINISH_MARGIN`. That bound was true of every request until 0.9.0: a query has its time limit, and a write's body 90 s. A load (crates/door/src/load) has no bound, and the drain does not know of it.

**Fix.** The door counts its loads. A roll waits for those that run at a node before it signals it. A node that stops gives its loads two minutes, or a query's time if that is longer, and then ends each after its present frame with the count of saved rows.

**Cost.** A load without an end holds a roll up, which says so. A client that reads no answer until it has sent all still sees a broken pipe at that limit.

**Test.** `tests/bugs/record/bug_restart_cuts_off_long_load.py`.
