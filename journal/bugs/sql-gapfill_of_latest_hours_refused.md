# Gap filling between bounds from subqueries was refused

Script: `tests/bugs/sql/bug_gapfill_of_latest_hours_refused.py`. Found by an independent test of this round's fixes. It came with the fix of
[sql-gapfill_misses_bounds](sql-gapfill_misses_bounds.md), and was in no release.

**How it showed.** `time >= (SELECT max(time) FROM t) - interval '3 hours'` got 400.

**Cause.** Bounds had to be known while planning.

**Fix.** `gapfill/ends.rs` carries a bound that a subquery gives as an expression, through the same steps as a constant. It becomes one more
column of the rows to be filled, and is read from the first of them; without rows there is nothing to fill. It may cost a second run of the
subquery.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
