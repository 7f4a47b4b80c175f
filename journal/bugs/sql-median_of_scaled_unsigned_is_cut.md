# The median of a scaled unsigned field lost its fraction

Script: `tests/bugs/sql/bug_median_of_scaled_unsigned_is_cut.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** The median of 5 and 10 was 7.

**Cause.** The product is a decimal without places, and so is DataFusion's percentile of it.

**Fix.** Such values go to `avg`, `median` and `percentile_cont` as floats, as signed integers do.
[unsigned_division_keeps_decimals](sql-unsigned_division_keeps_decimals.md) tells how they are recognised.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
