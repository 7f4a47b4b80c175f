# Rejoin leaves rows of dropped and restored databases

Found by an independent tester of 0.9.0.

**How it showed.** `rejoin` wipes acknowledged rows without keeping them in a file, if the old site had dropped their database in a way that can be undone, or had restored it.

**Cause, as the tester read it.** `survey` in crates/standby/src/stranded/mod.rs takes only the listed databases, and `lines` reads a copy's feed, which lacks its restored rows.

**Fix.** The feed of a database that can be brought back is read by its ID, and merged. Tables that a restore, an undrop or an undelete has filled since the fork are exported whole. If such a table is in a dropped database, `rejoin` refuses without `--accept-loss`.

**Cost.** A restored database is written out in full, however little of it differs.

**Test.** `tests/bugs/second/bug_rejoin_leaves_rows_of_dropped_and_restored_databases.py`.
