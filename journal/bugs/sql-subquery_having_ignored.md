# A correlated subquery's HAVING was ignored

Script: `tests/bugs/sql/bug_subquery_having_ignored.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** A site with two readings passed `HAVING count(*) < 2`.

**Cause.** Decorrelation takes out a HAVING that holds for no rows, and puts it back only for counts.

**Fix.** `correlated::having_as_case` moves it into the value of a scalar subquery without GROUP BY, as a CASE. LATERAL subqueries were not
examined.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.

This fix was itself corrected: see [sql-having_of_outer_column_refused](sql-having_of_outer_column_refused.md).
