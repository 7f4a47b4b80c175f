# Series limit counts one new series for each line

Found by an independent tester of 0.9.0.

**How it showed.** Under a limit of 100 series, a database that has two refuses a new device's readings for good with "at its limit", if they come one to a line.

**Cause, as the tester read it.** crates/ingest/src/resolve/series.rs, `screen_asks`. A line whose table or tag has no ID yet has no hash, and goes into `unnamed`. That list has an entry for each line that asks for a column, not for each series, and all past the keeper's `room` are refused.

**Attempts.** None yet.

**Test.** `tests/bugs/path/bug_series_limit_counts_one_new_series_for_each_line.py`.
