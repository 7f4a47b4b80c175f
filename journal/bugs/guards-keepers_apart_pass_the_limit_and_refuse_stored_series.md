# Keepers apart pass the limit and refuse stored series

- **Found by** an independent tester of 0.9.0.
- **How it showed:** while one link is cut, a database takes twice its room for series, and a series that it has stored gets 400 as a new one.
- **Cause:** each keeper gave out all the room, and refused what its own book lacked.
- **Fix:** [Claims on series](../claims-on-series.md). Each gives out half until the other has heard, and refuses only with the other's word or by a new census.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/guards/bug_keepers_apart_pass_the_limit_and_refuse_stored_series.py`, and the model in `crates/limits/src/series/ledger/tests.rs`.
