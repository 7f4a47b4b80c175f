# Two distinct counts get 400 since they run in parts

Found by an independent tester of 0.9.0.

**How it showed.** Counting the meters and the feeders in one query gets 400 for memory, where 0.8.1 answers it.

**Cause.** DataFusion turns only a lone distinct value into groups. With two, or beside a mean, each is a set that cannot spill. In 0.9.0 every part held its own sets too, beside those of the last stage.

**Fix.** The values become the keys of grouping sets, which spill, and an aggregate above counts them (`general/several_distinct.rs`). The rows are read once. Owners still keep the sets of numbers that turn out to be few. What is not rewritten, and `array_agg` and `string_agg`, run as one stage if they have no keys, as in 0.8.1.

**What is left.** Sets are still held under `ROLLUP`, for over 16 values, for lists and structs, and beside an aggregate that keeps its values, such as `median`.

**Cost.** Few distinct texts take 1.2 to 1.7 times as long (CPU of debug builds over a million rows, three runs each against 0.9.0: 0.15 to 0.19 s became 0.21 to 0.27 s for two tags, and 0.18 to 0.20 s became 0.30 to 0.32 s beside a `max`). Other aggregates of the query are computed for every set.

**Test.** `tests/bugs/many/bug_two_distinct_counts_get_400_since_they_run_in_parts.py`. `tests/clients/test_thresholds.py` compares such queries with DuckDB past the thresholds.
