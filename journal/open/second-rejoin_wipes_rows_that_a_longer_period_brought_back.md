# Rejoin wipes rows that a longer period brought back

Found by an independent tester of the fixes.

**How it showed.** `rejoin` says that the old site has no rows that the primary lacks, and wipes those that it had brought back by undoing a shorter period.

**Cause, as the tester read it.** `Course::note_return` in crates/standby/src/stranded/course.rs knows only undrops and undeletes.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_rejoin_wipes_rows_that_a_longer_period_brought_back.py`.
