# `rejoin` called an undropped database dropped

- **Found by** an independent tester of the fixes.
- **How it showed:** after `undrop --as` its points were set aside under the old name.
- **Cause:** the merge went by the name first.
- **Fix:** it goes by the shared ID, and tells the command the present name.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_calls_undropped_database_dropped.py`.
