# Gap filling by computed bounds plus days left gaps

Script: `tests/bugs/answers/bug_gapfill_by_computed_bounds_plus_days_leaves_gaps.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** Two readings had no buckets between them.

**Cause.** Such bounds change places when the day is added, and only constant ones were corrected.

**Fix.** The fill reaches every bucket that has data. Within that hour, empty ones beyond the data can still be missing.

**Tests.** The script.
