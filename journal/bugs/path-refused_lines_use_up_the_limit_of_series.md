# Refused lines use up the limit of series

- **Found by** an independent tester of 0.9.0.
- **How it showed:** lines that get 400 for the limit of columns still count towards the limit of series, so a sound new device is refused in a database with one series.
- **Cause:** a series was admitted before the catalog judged its line's columns, and kept its place when that refused.
- **Fix:** [Claims on series](../claims-on-series.md). A place is a promise until its row is saved, and no refusal rests on another write's. A line that is sure to pass a limit on columns or tables claims none.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/path/bug_refused_lines_use_up_the_limit_of_series.py`, and the model in `crates/limits/src/series/ledger/tests.rs`.
