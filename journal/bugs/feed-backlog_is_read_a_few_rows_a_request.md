# On a slow store, a backlog was read a few rows a request

- **Found by** the simulation, with seed 95000000034.
- **How it showed:** a consumer that went from node to node got about four rows a request, and did not catch up in 90 s.
- **Cause:** each request spent 0.25 s on its first read, stopped 0.2 s later, and dropped the read that was under way.
- **Fix:** one that reads a backlog goes on for twice as long as its start took, and for 1 s at most.
- **Cost:** such a page comes up to 0.8 s later.
- **Test:** `lowering_beside_restores_and_feeds_keeps_every_promise`.
