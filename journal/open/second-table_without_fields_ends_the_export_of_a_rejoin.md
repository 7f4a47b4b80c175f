# Table without fields ends the export of a rejoin

Found by an independent tester of the fixes.

**How it showed.** One table without a field in a restored database stops `rejoin`, and with `--accept-loss` the sound tables after it are wiped and kept in no file.

**Cause, as the tester read it.** `export` in src/standby/rest.rs takes the refusal of a query without fields for a failure, and returns at the first failure of any kind.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_table_without_fields_ends_the_export_of_a_rejoin.py`.
