# A rejoin gave up at its first late failure

- **Found by** an independent tester of the fixes, a model.
- **How it showed:** a merge that failed after 60 to 90 s was not sent again. It was never released.
- **Cause:** the patience was counted from the start of the request.
- **Fix:** it counts from the first failure again.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_gives_up_at_first_late_failure.py`.
