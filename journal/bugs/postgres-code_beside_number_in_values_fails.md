# A code beside a number in `VALUES` failed

Script: `tests/bugs/postgres/bug_code_beside_number_in_values_fails.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** "Cached statement plan is invalid".

**Cause.** The column was described as a number, and the leading zero then made it text.

**Fix.** In a query on the port, a parameter there is read as a number, as in PostgreSQL and 0.8.0. Statements that save it keep its text.

**Tests.** The script.
