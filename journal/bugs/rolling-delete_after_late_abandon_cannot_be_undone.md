# A delete after a late abandonment could not be undone

Found by an independent tester of the core. `tests/bugs/rolling/bug_delete_after_late_abandon_cannot_be_undone.py` shows it.

**How it showed.** It was offered a day, and its undelete got 404. 0.8.0 has it too.

**Cause.** The first cut set a horizon, and the janitor moved that once more on finding no marks of a past.

**Fix.** While the horizon is young, an offer first makes sure that the past has begun.

**Cost.** Two gets for each delete in a past's first ten minutes.

**Tests.** The script.
