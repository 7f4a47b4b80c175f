# A cursor just behind the entries in memory never moved

- **Found by** the simulation, with seed 95000000022.
- **How it showed:** every request of one consumer got 503 after 4 s, on a healthy cluster.
- **Cause:** one entry was wanted from the store, so the gets were made one at a time. But `read_entries` gives nothing until it has read the rest of the stretch, which then took longer than a request lasts.
- **Fix:** the feed always reads 32 at once. `Past::replay` and a stream's landmark narrow their windows in the same way, and were left.
- **Cost:** up to 31 gets past the log's end.
- **Test:** `lowering_beside_restores_and_feeds_keeps_every_promise`.
