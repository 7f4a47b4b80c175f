# A row with a NULL was not NULL

Script: `tests/bugs/answers/bug_row_with_a_null_is_not_null.py`. Found by an independent tester, as a lead.

**How it showed.** `(a, b) IS NOT NULL` passed every row.

**Cause.** The planner makes a struct of a row.

**Fix.** Each value is tested, as in PostgreSQL.
