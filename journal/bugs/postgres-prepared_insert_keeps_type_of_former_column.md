# A prepared `INSERT` kept the type of a former column

Script: `tests/bugs/postgres/bug_prepared_insert_keeps_type_of_former_column.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** `00123` was saved as `123.0`. 0.8.0 was right.

**Cause.** Open parameters were typed once for the life of their statement.

**Fix.** They are typed again after any entry of the log. That costs such a statement a read of the log's tail each time that it is bound.

**Tests.** The script.
