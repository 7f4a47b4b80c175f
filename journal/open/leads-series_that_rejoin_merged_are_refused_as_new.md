# Series that rejoin merged are refused as new

Found by an independent tester of 0.9.0.

**How it showed.** After `rejoin` has merged a lost site's rows into a database at its limit of series, the next rows of those series get 400 as new ones.

**Cause, as the tester read it.** crates/ingest/src/resolve/series.rs, `is_limited`, lets merged rows pass without telling the keepers, and the merge does not move `Database::invalidated`. So crates/limits/src/series/keeping.rs, `judge`, refuses by a book that lacks them, without waiting for a census.

**Attempts.** None yet.

**Test.** `tests/bugs/leads/bug_series_that_rejoin_merged_are_refused_as_new.py`.
