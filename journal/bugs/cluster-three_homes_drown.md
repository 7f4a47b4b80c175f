# Ten nodes did not recover, since three did all the work

Found by the builder of homes with the history checker, before any release had them.

**How it showed.** Not every node served 45 s after a fault had been healed. Nothing was lost or wrong, and 0.6.0 passed. It took a debug build on a crowded machine:

```sh
windlass-check --seed 342498582 --nodes 10 --random-for 150s --untimed --serve-flags="--split-above=500 --balance-interval=2s" \
  --faults restart-writer,kill,kill-writer,pause-writer,isolate-writer,cut-writer-peers,cut-writer-link,kill-coordinator
```

**Cause.** The number of homes came from the points a second and the cores that a node can see. This load has few points, but many small requests, new columns and queries that return rows. So there were
three homes, and they parsed, planned, logged and scanned for all ten. As the tables grew, their event loops filled. Each was then taken for dead, sealed, and handed its writes back 4 s later:
15 times in the last 45 s. The fault before it did not matter. It was a paused writer in one run, and a killed one in another.

Moves for balance fed it, since each ended one to three generations.
The first guess, that every node had begun to follow every shard, was wrong here: the log had only 110 records of pins.

**Fix.** A member reports how full its event loop is, beside its cores. There are at least twice as many homes as the load fills (`crates/cluster/src/homes.rs`). A few strays wait 7 s for their hand-over.
Reading also showed that a home refused a passed body for the backlog of a shard that had left its stream, which nobody might ever fetch. It now asks only about its own.

**Cost.** One more file of `/proc` is read in each round. On a crowded machine there are more homes, and so more puts.

**Test.** `homes_that_are_full_get_company_however_few_points_they_take` in `crates/node/tests/membership/homes.rs`. There is no script, since it needs a machine that is short of cores.
The seed failed in both runs before the fix, and passed in the one after it, with 22 faults and no recovery over 5.3 s. Its homes went from 3 to 4, 8 and 10. The machine's load differed between them, and 57 streams were still sealed.
