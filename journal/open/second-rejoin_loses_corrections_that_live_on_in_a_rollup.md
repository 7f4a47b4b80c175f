# Rejoin loses corrections that live on in a rollup

Found by an independent tester of the fixes.

**How it showed.** `rejoin` says that the old site has no rows that the primary lacks, and wipes a rollup's figures of corrected rows, since it compares only their number.

**Cause, as the tester read it.** `check` in src/standby/rest.rs subtracts one `count(*)` over all the expired buckets from another. An overwrite or a further field changes no count.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_rejoin_loses_corrections_that_live_on_in_a_rollup.py`.
