# With a slow store, a writer that had lost it was never replaced

Script: `tests/bugs/members/bug_slow_store_keeps_cut_off_writer.py`. Found by an independent test of membership on 10 to 40 nodes, before this round's fixes.

**How it showed.** With gets of 250 ms and the stream's writer cut from the store, no node saved a write in 50 s.

**Cause.** A watcher forgot how long a member had been without the store whenever its own read took over 200 ms, so neither limit was ever
reached.

**Fix.** There are two counts. A slow answer resets only the short one, of 2.4 s. The one of 24 s goes on until the store gives the watcher
no answer at all. The script's writes now resume after 27 s. No cost.

**Tests.** The script, and `a_node_cut_off_from_a_slow_store_is_evicted_in_the_end` in `crates/node/tests/membership/failures.rs`.

**What is left.** Those 24 s are still an outage of all writes. Handing the stream on without an eviction would end it: see
`history/two_nodes_without_store_stop_writes`.
