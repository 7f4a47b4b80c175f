# Readings at the latest time get 400

Found by an independent tester of 0.9.0.

**How it showed.** `WHERE time = (SELECT max(time) …)` gets 400 for memory over very many meters, though the same query with that time written out is answered.

**Cause.** The last row of every series went through `max(time) OVER ()`, which holds all its input.

**Fix.** A step of its own keeps only the rows at the best time so far, in a file if they are many (`general/extreme.rs`).

**Cost.** None that could be measured.

**Test.** `tests/bugs/many/bug_readings_at_the_latest_time_get_400.py`. `tests/clients/test_thresholds.py` compares such queries with DuckDB past the thresholds.
