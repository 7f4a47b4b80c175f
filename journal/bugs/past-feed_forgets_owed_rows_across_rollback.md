# The feed forgot owed rows across a roll back

Found by a tester of the fixes. `tests/bugs/past/bug_feed_forgets_owed_rows_across_rollback.py` shows it.

**How it showed.** 0.8.0 took a cursor past the undrop, and this release then dropped its mark in silence.

**Cause.** Only an undrop that lies ahead was looked for.

**Fix.** Such a cursor gets 410.

**Cost.** A cursor knows only the first and the last of its tables, so one between those goes unnoticed.

**Tests.** The script.
