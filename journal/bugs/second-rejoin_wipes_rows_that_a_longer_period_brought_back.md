# Rejoin wipes rows that a longer period brought back

Found by an independent tester of the fixes.

**How it showed.** `rejoin` says that the old site has no rows that the primary lacks, and wipes those that it had brought back by undoing a shorter period.

**Cause, as the tester read it.** `Course::note_return` in crates/standby/src/stranded/course.rs knows only undrops and undeletes.

**Fix.** A table that shows older rows at the old site than it did under a pending period at the fork is exported whole.

**Cost.** The catalog at the fork is replayed if the old site has touched a pending period.

**Test.** `tests/bugs/second/bug_rejoin_wipes_rows_that_a_longer_period_brought_back.py`.
