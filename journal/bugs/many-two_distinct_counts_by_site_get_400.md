# Two distinct counts by site get 400

Found by an independent tester of 0.9.0.

**How it showed.** Counting each site's meters and feeders gets 400 with DataFusion's words, though each site is answered when asked alone.

**Cause.** A part held one set for each site and value, which cannot spill.

**Fix.** [Distinct values are groups](many-two_distinct_counts_get_400_since_they_run_in_parts.md). A key that all grouping sets share divides the query into parts.

**Cost.** By device, with few values each: 0.26 to 0.30 s became 0.40 to 0.50 s (CPU of debug builds over a million rows, three runs each against 0.9.0).

**Test.** `tests/bugs/many/bug_two_distinct_counts_by_site_get_400.py`. `tests/clients/test_thresholds.py` compares such queries with DuckDB past the thresholds.
