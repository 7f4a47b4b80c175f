# The feed skipped rows that an undrop brought back

Found by an independent tester of the past and the feed. `tests/bugs/past/bug_feed_skips_rows_that_undrop_brings_back.py` shows it.

**How it showed.** A consumer was behind a table's drop, and a new table of that name got `retain --now`. The old rows were never delivered, though an undrop made them live. No release had it.

**Cause.** The feed withholds veiled rows, and the cursor passed them for good.

**Attempts.** An `undelete` event only told of the skip. A second version of the cursor would need a level. Going back without a filter would repeat events.

**Fix.** The cursor remembers where it first withheld one. At the undrop it goes back there, and delivers only those rows until it is at that entry again. It carries this in the places of closed streams that no cluster has, which 0.8.0 hands on. Nothing is withheld while a node runs 0.8.0.

**Cost.** Such a cursor is a few hundred bytes long, and reads that stretch twice. If 0.8.0 takes it past the undrop, after a roll back, it gets 410 from this release.

**Tests.** The script, and `past/feed_owes_rows_across_pages_and_releases`.
