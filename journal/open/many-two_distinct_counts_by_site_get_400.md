# Two distinct counts by site get 400

Found by an independent tester of 0.9.0.

**How it showed.** Counting each site's meters and feeders gets 400 with DataFusion's words, though each site is answered when asked alone.

**Cause, as the tester read it.** `Piece::cut` in crates/sql/src/general/parts/piece.rs lets the parts that run at once have half of the query's memory, at `COLLECTED_BYTES` for each value. But their aggregates draw on the pool of general/spill.rs, which is a third, in equal shares. A part with a few large groups is refused there, and cannot spill a single group's set. That is inferred from the message: "Failed to allocate … for SingleHashAggregateStream".

**Attempts.** None yet.

**Test.** `tests/bugs/many/bug_two_distinct_counts_by_site_get_400.py`.
