# An `INSERT` by name typed its parameters by place

Script: `tests/bugs/postgres/bug_insert_by_name_types_parameters_by_place.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** The tag `12` was saved as `12.0`. 0.8.0 was right.

**Cause.** A parameter got the type of the table's column at its place, but time series match columns by name.

**Fix.** It gets that of the column with its alias.

**Tests.** The script.
