# A frame over local days missed a day after the clocks changed

Script: `tests/bugs/sql/bug_window_of_yesterday_misses_short_day.py`. Found by an independent test of SQL, before it was fixed in this
round.

**How it showed.** Yesterday had no row on 31 March.

**Cause.** Days were rewritten as 24 hours, to pass DataFusion's check of one offset against the other.

**Fix.** For a key in a zone that is done only where the check would otherwise go wrong, as between 36 hours and a day.

**Tests.** The script.
