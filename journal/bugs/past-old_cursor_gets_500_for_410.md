# An old cursor got 500 for a reel that had only expired

Found by the simulation, with seeds from 95000000000.

**How it showed.** After a lowering that was abandoned once it had given the past up, the feed said that a reel was missing. It should have said that the cursor was too old.

**Cause.** A reader tells an expired reel from a lost one by its table of contents, which is deleted first. But the short pass that follows a scrub deleted expired reels, and no tables.

**Fix.** Only a whole pass deletes the reels of a database that exists. They stay for at most one such pass longer, and are scrubbed as before.

**Tests.** The simulation's seeds with lowerings and feeds.
