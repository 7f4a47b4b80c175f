# Expired series come back past the limit

Found by an independent tester of 0.9.0.

**How it showed.** Series that have expired are let in again without being counted, so a database with a limit of 10 series holds 30, and refuses some that it has.

**Cause, as the tester read it.** crates/limits/src/series/known.rs. A node remembers an admitted series until `database.invalidated` moves, which expiry does not do, and `admit_series` asks no keeper about such a one. The keeper's next census has dropped it from the book, and given its place away.

**Attempts.** None yet.

**Test.** `tests/bugs/guards/bug_expired_series_come_back_past_the_limit.py`.
