# A `DELETE` of time series lost its SQLSTATE

- **Found by** an independent tester of the fixes to PostgreSQL's port, before they were released.
- **How it showed:** it got 42000 in place of 0A000.
- **Cause:** its rule was taken for a dead one, and reworded.
- **Fix:** the rule is back.
- **Cost:** none.
- **Test:** `tests/bugs/postgres/bug_change_of_time_series_loses_its_sqlstate.py`.
