# `restore --db` cannot bring back a database that has one row which is larger than a request's body may be

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 has it too.
- **It shows** so: One row gets 40 strings of 900 kB, each in a request of its own, at a node that takes bodies of 32 MiB. In the control they go to 40 rows.
- **Cause.** `Copy::read` in src/backup/one_database.rs ends a chunk only between rows, though `Rows::append` has split the row into lines. The 413 ends the command.
- **Fix.** A chunk may end after any line.
- **Cost.** None.
- **Test.** `tests/bugs/backup/bug_restore_db_fails_on_large_row.py`.
