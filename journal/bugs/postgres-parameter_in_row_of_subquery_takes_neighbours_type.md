# A parameter in a subquery's row took its neighbour's type

Script: `tests/bugs/postgres/bug_parameter_in_row_of_subquery_takes_neighbours_type.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** A `DELETE` of `007` took `7` too. 0.8.0 was right.

**Cause.** All of the subquery's columns were peers of one another.

**Fix.** Each meets the row's item at its place.

**Tests.** The script.
