# A final drop of a table missed a dropped database

Found by an independent tester of the past. `tests/bugs/past/bug_final_drop_of_table_misses_dropped_database.py` shows it.

**How it showed.** A later restore had the table.

**Cause.** `purge` looked only in the live database.

**Fix.** It also destroys the tables of that name, listed or dropped, in the dropped databases of the database's name. Their undrop then lacks them.

**Tests.** The script, with and without `--control`.
