# On a slow store, a token's write read the catalog once too often

Script: `tests/bugs/access/bug_slow_store_fails_token_write.py`. Found by independent test of this round's fixes to tokens. It came with c7b6d6d, and no release has it.

**How it showed.** At 800 ms for each request to the store, `/write` to a default policy got 504, where 0.5.0 gave 204.

**Cause.** A write [whose body or turn is slow](access-write_outlives_its_grant.md) reads the log's tail again. The 500 ms were counted from the start of the last read,
so a slow read was out of date when it ended. Its replacement was just as old when it ended.

**Fix.** They count from the end of the request's own read. Batches of `SELECT INTO` have no such read, and are as before.

**Cost.** None in speed or format. The catalog by which a write is judged can be as old as one read plus 500 ms, and is always from after the request arrived.

**Tests.** The script, which counts the delays that a write waits for. Counting requests to the store did not work: there are several to a slow read.
