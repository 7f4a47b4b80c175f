# A prepared statement swapped columns with units

Script: `tests/bugs/postgres/bug_prepared_statement_swaps_columns_with_units.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** After a rename, the wind was the power. 0.8.0 was right.

**Cause.** Once any expression had been renamed, each name with a bracket passed for any other.

**Fix.** Only a renamed column does.

**Tests.** The script.
