# Expired series still fill the limit

Found by an independent tester of 0.9.0.

**How it showed.** A database whose series have all expired refuses the next request's new series for good, since it "is at its limit".

**Cause, as the tester read it.** crates/limits/src/series/keeping.rs, `judge`. A refusal starts a census if the book is over 5 s old, but waits for it only if the catalog has had an erasure since (`needs_census`). Expiry makes no entry, so the refusal goes by a book that may be ten minutes old.

**Attempts.** None yet.

**Test.** `tests/bugs/path/bug_expired_series_still_fill_the_limit.py`.
