# A standby called its primary silent while it copied from it

- **Found by** an independent tester, a model.
- **How it showed:** the `problem` of a cut link stayed for the whole catch-up. So it does on 0.8.0.
- **Cause:** it was cleared only at the end of a round.
- **Fix:** the first offer after a round without one clears it.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_status_says_primary_is_silent_while_it_copies.py`.
