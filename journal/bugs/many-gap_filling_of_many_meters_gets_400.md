# Gap filling of many meters gets 400

Found by an independent tester of 0.9.0.

**How it showed.** Filling the gaps of each meter gets 400 for memory once the meters are many, though the same groups are answered without the filling.

**Cause.** The node collected its whole input, copied it into one batch and sorted that into another.

**Fix.** Past a third of the query's memory its input is dealt into bins by series, which are filled a few at a time. The buckets are found from all the rows first (`gapfill/extent.rs`), so this also serves a query without bounds, which parts could not.

**Cost.** Once it spills, series come in no order without an `ORDER BY`. Half a million groups through a file took 0.48 to 0.53 s, and 0.28 to 0.34 s in memory (CPU of debug builds over a million rows, three runs each against 0.9.0). The threshold was doubled after that run.

**Test.** `tests/bugs/many/bug_gap_filling_of_many_meters_gets_400.py`. `tests/clients/test_thresholds.py` compares such queries with DuckDB past the thresholds.
