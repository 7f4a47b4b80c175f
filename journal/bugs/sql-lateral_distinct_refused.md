# A LATERAL DISTINCT under an inequality of its own key was refused

Script: `tests/bugs/sql/bug_lateral_distinct_refused.py`. Found by an independent test of this round's fixes. It came with the fix of
[sql-same_day_subquery_multiplies_rows](sql-same_day_subquery_multiplies_rows.md), and was in no release.

**How it showed.** `LATERAL (SELECT DISTINCT id … WHERE id <> m.id)` got 400.

**Cause.** Every inequality below a grouping was refused, though the copies come only of a tested column that is not a key.

**Fix.** `correlated::tests_other_than` follows the keys down to the test, and only tests of other columns are refused. No cost.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
