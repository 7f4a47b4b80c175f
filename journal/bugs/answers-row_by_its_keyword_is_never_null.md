# `ROW(a, b)` was never NULL

Script: `tests/bugs/answers/bug_row_by_its_keyword_is_never_null.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** `IS NULL` passed no row.

**Cause.** Only `(a, b)` was respelt.

**Fix.** The keyword and further brackets are too. A row that has become a column is a struct, which is NULL only as a whole.
