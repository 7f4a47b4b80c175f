# A HAVING that named the outer row was refused

Script: `tests/bugs/sql/bug_having_of_outer_column_refused.py`. Found by an independent test of this round's fixes. It came with the fix of
[sql-subquery_having_ignored](sql-subquery_having_ignored.md), and was in no release.

**How it showed.** `(SELECT max(kw) … HAVING max(kw) > m.cap)` got 400.

**Cause.** The test was moved into the subquery's select list, where DataFusion takes no outer column.

**Fix.** Such a test is made outside the subquery, in a CASE. Each aggregate that it names becomes a subquery of its own, which may cost a
scan each.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
