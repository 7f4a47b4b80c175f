# Rejoin loses history that lives on in a rollup

Found by an independent tester of 0.9.0.

**How it showed.** `rejoin` says that the old site has no rows that the primary lacks, and wipes a rollup's figures of acknowledged rows whose raw form has expired.

**Cause, as the tester read it.** `lines` in crates/standby/src/stranded/mod.rs reads stranded rows from the feed, which passes over expired rows in silence. Nothing looks whether a rollup has taken over from them, and the site then drops its segments.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_rejoin_loses_history_that_lives_on_in_a_rollup.py`.
