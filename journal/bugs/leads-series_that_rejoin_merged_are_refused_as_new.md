# Series that rejoin merged are refused as new

- **Found by** an independent tester of 0.9.0.
- **How it showed:** after `rejoin` has merged a lost site's rows into a database at its limit of series, the next rows of those series get 400 as new ones.
- **Cause:** merged rows passed the limit without a word to the keepers.
- **Fix:** [Claims on series](../claims-on-series.md). They claim their places like any rows, and get them whatever the limit.
- **Cost:** a merge into such a database needs one of its keepers.
- **Tests:** `tests/bugs/leads/bug_series_that_rejoin_merged_are_refused_as_new.py`.
