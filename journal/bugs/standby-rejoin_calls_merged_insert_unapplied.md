# `rejoin` called a merged `INSERT` unapplied

- **Found by** an independent tester of the standby.
- **How it showed:** an operator might have repeated it.
- **Cause:** every deed since the fork was printed.
- **Fix:** not those of an `INSERT` into a time series.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_calls_merged_insert_unapplied.py`.
