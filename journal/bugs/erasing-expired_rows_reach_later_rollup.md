# Rows that had expired before a rollup turned up in it

Script: `tests/bugs/erasing/bug_expired_rows_reach_later_rollup.py`. Found by an independent test of erasing and retention, before this round's
fixes.

**How it showed.** A rollup counted 2 rows. After the period was shortened and lengthened once more it counted 4, and the table 2.

**Cause.** A lengthening records an expiry, which in replay takes the place of those that it covers. A table under a rollup heeds only the expiries
from before that rollup, so the new one removed the old and was itself ignored. Destroying one of two rollups records an expiry in the same way.

**Fix.** The first design changed replay to keep the earlier expiry, and was set aside because that needs a new feature level. The draft now writes
the same kinds of record so that a table under a rollup gets no new expiry (`draft/expiries.rs`). It needs none, as its time is closed instead.

- Where a rollup covers every table concerned, the record carries a time by which nothing has expired.
- Where rollups cover some, those get a period of their own for the length of the entry, which exempts them from the database's expiry.
- Before a rollup is destroyed, the times that another keeps closed are opened in it.

This happens only in a database that has an expiry from before a rollup. Older releases replay it alike, and it holds once the coordinator is of this
release. It does not bring back an expiry that was already replaced.

**Tests.** The script, and `an_expiry_from_before_a_rollup_outlives_later_ones` in `crates/catalog/tests/catalog/rollups.rs`.
