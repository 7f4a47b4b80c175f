# An unreadable record of the time stopped backups

- **Found by** an independent tester of the fixes, a model.
- **How it showed:** every run failed. It was never released.
- **Cause:** the expiry of dates reads `cluster/time`.
- **Fix:** without it no date expires.
- **Cost:** such a run first waits 20 s for it. A repair of a slot that was sealed over still needs it.
- **Test:** `tests/bugs/recovery/bug_unreadable_time_stops_backups.py`.
