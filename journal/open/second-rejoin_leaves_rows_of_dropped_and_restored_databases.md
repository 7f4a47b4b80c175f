# Rejoin leaves rows of dropped and restored databases

Found by an independent tester of 0.9.0.

**How it showed.** `rejoin` wipes acknowledged rows without keeping them in a file, if the old site had dropped their database in a way that can be undone, or had restored it.

**Cause, as the tester read it.** `survey` in crates/standby/src/stranded/mod.rs takes only the listed databases, and `lines` reads a copy's feed, which lacks its restored rows.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_rejoin_leaves_rows_of_dropped_and_restored_databases.py`.
