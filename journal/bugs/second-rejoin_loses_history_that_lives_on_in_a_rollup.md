# Rejoin loses history that lives on in a rollup

Found by an independent tester of 0.9.0.

**How it showed.** `rejoin` says that the old site has no rows that the primary lacks, and wipes a rollup's figures of acknowledged rows whose raw form has expired.

**Cause, as the tester read it.** `lines` in crates/standby/src/stranded/mod.rs reads stranded rows from the feed, which passes over expired rows in silence. Nothing looks whether a rollup has taken over from them, and the site then drops its segments.

**Fix.** Stranded rows that have merely expired into a rollup are read all the same, and end in the primary or in the file of unplaced rows. Where a final period has erased them, `rejoin` counts the rollup's expired rows at both sites before it erases anything, and refuses without `--accept-loss` if the primary has fewer.

**Cost.** Up to five queries for each such table and rollup. Counts do not show a stranded overwrite of a row that a final period has then erased.

**Test.** `tests/bugs/second/bug_rejoin_loses_history_that_lives_on_in_a_rollup.py`.
