# A fast clock dropped every dated backup

- **Found by** an independent tester, a model.
- **How it showed:** one run under a clock that had jumped 40 days deleted all dates, and exited with 0. So does 0.8.0.
- **Cause:** their age came from the command's clock alone.
- **Fix:** a date goes only once it is too old by the cluster's confirmed time too. A clock that is far behind that does not give the new date either.
- **Cost:** after a jump that nobody confirms, dates stay that much longer, as expired rows do. The date of a run under a fast clock lies in the future.
- **Test:** `tests/bugs/recovery/bug_fast_clock_drops_every_dated_backup.py`.
