# A full place never dropped its dates

- **Found by** an independent tester, a model.
- **How it showed:** once dated backups had filled their disk, every run failed, also with `--keep 0s`. So it is on 0.8.0.
- **Cause:** dates went only at the end of a run.
- **Fix:** a run that fails for room drops the dates that have expired, and begins again.
- **Cost:** what it had copied is then copied anew.
- **Test:** `tests/bugs/recovery/bug_full_place_never_drops_its_dates.py`.
