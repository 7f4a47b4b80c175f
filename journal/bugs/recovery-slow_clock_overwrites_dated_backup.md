# A slow clock overwrote a dated backup

- **Found by** an independent tester of the fixes, a model.
- **How it showed:** three backups left one date. It was never released.
- **Cause:** each took its date from the same record of the cluster's time.
- **Fix:** it takes the next free second.
- **Cost:** none.
- **Test:** `tests/bugs/recovery/bug_slow_clock_overwrites_dated_backup.py`.
