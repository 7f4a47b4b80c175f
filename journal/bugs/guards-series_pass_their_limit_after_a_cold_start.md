# Series pass their limit after a cold start

- **Found by** an independent tester of 0.9.0.
- **How it showed:** while a database at its limit of series is counted after a cold start, new series are saved, and their next rows then get 400.
- **Cause:** a keeper without a book let everything in after two seconds, and noted none of it.
- **Fix:** [Claims on series](../claims-on-series.md). Until the first count, only the series that it has found so far go on. A limit that has just been set holds from that count, so setting one fails no write.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/guards/bug_series_pass_their_limit_after_a_cold_start.py`, and the model in `crates/limits/src/series/ledger/tests.rs`.
