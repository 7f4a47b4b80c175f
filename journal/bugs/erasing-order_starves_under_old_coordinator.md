# An order could starve under an older coordinator

- **Found by** an independent test of [who judges an order](../orders-under-another-release.md).
- **It showed** as a 504 for a new retention, in a roll beside a storm of columns on a slow store. No row was lost, and no order was applied twice.
- **Cause.** The asked node puts the entry itself, as a guest. It learned that it had lost only after a put and a get. So it was half a put late for the next place too, and often missed the coordinator's gap of 200 ms. The test for the fix showed a second cause: a put of over 200 ms passed for a gap, so such a coordinator left none.
- **Fix.** While its put is under way, a guest asks the coordinator for entries every 10 ms, which every release answers. Once one of the coordinator's has its place, it begins again. Another guest's entry gives it no such start, or guests could starve the coordinator. A slow put is no longer a gap.
- **Cost.** Up to 100 small calls a second from a guest, while it puts.
- **Test.** `erasing/order_starves_under_old_coordinator`, which is heavy: none of 722 orders failed in 8 minutes, and the slowest took 3.3 s with its announcement. `a_guest_takes_the_first_gap_however_slow_the_store_is` is deterministic.

Before the fix:

| Puts take | Coordinator | One-minute runs in which an order got 504 | Slowest order |
|---|---|---|---|
| Those of the bundled store, on one machine | 0.5.0, 0.6.0 | 0 of 2 | 0.2 s |
| 60 ms | 0.5.0 | 0 of 1 | 1.9 s |
| 150 ms | 0.6.0 | 4 of 7 | 7.6 s |
| 150 ms | 0.7.0 | 0 of 5 | 2.5 s |

The first two rows and one run of each other row took 40 s, with deletions and drops too.
