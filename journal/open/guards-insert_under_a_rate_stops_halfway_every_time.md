# Insert under a rate stops halfway every time

Found by an independent tester of 0.9.0.

**How it showed.** Under a token's limit of 10,000 points a second, an `INSERT` of 300,000 rows is left half done with 504, however often and late it is sent again.

**Cause, as the tester read it.** crates/door/src/write/tab.rs, `pay_patiently`, gives up on a debt of over 3 s. crates/statements/src/series.rs cuts a statement into writes of 2 MiB, some 50,000 points, whatever the rate. So below about 17,000 points a second, a statement's own last piece refuses its next.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_insert_under_a_rate_stops_halfway_every_time.py`.
