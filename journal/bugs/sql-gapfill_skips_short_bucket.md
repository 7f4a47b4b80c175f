# Gap filling skipped a bucket that a clock change cut short

Script: `tests/bugs/sql/bug_gapfill_skips_short_bucket.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** The empty bucket at 03:00 was missing.

**Cause.** `Buckets::next` probed in steps of 15 minutes.

**Fix.** Having found a later bucket, it walks back while the instant before it lies in yet another. That is one more look-up for each
bucket.

**Tests.** The script.
