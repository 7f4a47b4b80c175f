# A rejoin never merged over a slow link

- **Found by** an independent tester, a model.
- **How it showed:** at 1 Mbit/s, each run sent the same 15 MB in vain. So does 0.8.0.
- **Cause:** a node waits 90 s for a body, and a piece was halved only after 413.
- **Fix:** it is also halved after a failure that took so long, and so are the later ones.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_never_merges_over_slow_link.py`.
