# A restore was refused beside a lowering that keeps the past

- **Found by** the simulation, with seed 95000000039, before any release.
- **How it showed:** a restore to a time without cuts got 409, "the level was being lowered", because an order to lower to 0.8.1 lay in that stretch.
- **Cause:** every lowering used to stop the cuts, so any such order meant that the state was unknown. One to level 94 does not stop them.
- **Fix:** only an order whose target is below the cuts' level counts. Any other stretch is judged as usual. It costs nothing.
- **Test:** `lowering_beside_restores_and_feeds_keeps_every_promise`.
