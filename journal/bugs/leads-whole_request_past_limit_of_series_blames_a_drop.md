# Whole request past limit of series blames a drop

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a request that must stand or fall whole, and passes the limit of series, is told that "a table or database was dropped", and leaves its table behind.
- **Cause:** only the first line that asked for each column was judged before the columns were made.
- **Fix:** [Claims on series](../claims-on-series.md). All lines are.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/leads/bug_whole_request_past_limit_of_series_blames_a_drop.py`.
