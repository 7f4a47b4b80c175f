# Expired series still fill the limit

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a database whose series have all expired refuses the next request's new series for good, since it "is at its limit".
- **Cause:** expiry makes no entry in the catalog, so the keeper refused by a book that was up to ten minutes old.
- **Fix:** [Claims on series](../claims-on-series.md). A book knows until when none of its series expires, and after that a refusal waits for a census.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/path/bug_expired_series_still_fill_the_limit.py`, and the model in `crates/limits/src/series/ledger/tests.rs`.
