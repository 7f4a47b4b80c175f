# A moved process whose first ring is retired never joins

Script: `tests/bugs/store/bug_moved_process_beside_retired_ones_never_joins.py`. Found by an independent test of the store. It is open.

In a grown store, processes 1 and 2 were retired. Process 0 then moved to a new address, with a `--peers` that named only the first ring. It waited and answered 503, and `/ready` asked for a longer `--peers`. Under 0.8.0 it joins.

**Cause.** In `crates/store/src/peer/gossip.rs`, a moved process forgets every stored address, even if it alone has moved.
