# Series limit counts one new series for each line

- **Found by** an independent tester of 0.9.0.
- **How it showed:** under a limit of 100 series, a database that has two refuses a new device's readings for good with "at its limit", if they come one to a line.
- **Cause:** a line whose table or tag had no ID had no hash, and each such line was counted as a series.
- **Fix:** [Claims on series](../claims-on-series.md). Such a line is hashed by its names and values.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/path/bug_series_limit_counts_one_new_series_for_each_line.py`.
