# Expired series come back past the limit

- **Found by** an independent tester of 0.9.0.
- **How it showed:** series that have expired are let in again without being counted, so a database with a limit of 10 series holds 30, and refuses some that it has.
- **Cause:** a node remembered an admitted series until the next delete, and so wrote it without asking after it had expired.
- **Fix:** [Claims on series](../claims-on-series.md). Where rows expire, a node remembers a series for a term of up to 20 minutes, and only if it has saved a row that outlasts the term.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/guards/bug_expired_series_come_back_past_the_limit.py`.
