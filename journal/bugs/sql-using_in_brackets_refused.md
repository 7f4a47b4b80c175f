# Joins with USING in parentheses were refused

Script: `tests/bugs/sql/bug_using_in_brackets_refused.py`. Found by an independent test of this round's fixes. It came with the fix of
[sql-using_key_lost_in_brackets](sql-using_key_lost_in_brackets.md), and was in no release.

**How it showed.** `a JOIN (b LEFT JOIN c USING (id)) USING (id)` got 400, and so did two such joins side by side, and `SELECT id … GROUP BY
a.id`.

**Cause.** All merged keys had one qualifier, a join kept its right side's merged key beside its own, and the planner did not know that the
key of a left join is the left table's.

**Fix.** A join drops the merged key of its right side. A later join whose keys clash with an earlier one's gets a numbered qualifier for
them. If the first join of FROM has the key and no join with keys is a right or full one, grouping by one of its two names groups by both.
No cost.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
