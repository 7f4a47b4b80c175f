# Full database with expiring series takes no mixed write

Found by an independent tester of the fixes.

**How it showed.** In a large database that is at its limit of series, of which some expire, requests with one new series keep getting 503, with their sound rows. A count of 2 s fails about every second one. While counts take over 4 s none gets through, so a sender that repeats a 503, as Telegraf does, saves nothing.

**Cause, as the tester read it.** crates/limits/src/series/census.rs, `take`, gives the whole book the life of its shortest series. So `Ledger::doubt` wants a census that began after the request was sent, which ends after its deadline and is too early for the next try. 0.9.0 does not have it.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_full_database_with_expiring_series_takes_no_mixed_write.py`.
