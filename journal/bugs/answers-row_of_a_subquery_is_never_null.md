# A subquery's row was never NULL

Script: `tests/bugs/answers/bug_row_of_a_subquery_is_never_null.py`. Found by an independent tester of queries.

**How it showed.** `pair IS NULL` passed nothing, and `IS NOT NULL` everything.

**Cause.** Only the spelling `(a, b) IS NULL` was respelt. As a column, a row is a struct.

**Fix.** A struct whose parts are named by their places has each part tested. Selectors and named structs stay as they were.

**Tests.** The script.
