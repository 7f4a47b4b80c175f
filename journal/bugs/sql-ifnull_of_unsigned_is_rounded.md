# `ifnull` rounded an unsigned field to seven digits

Script: `tests/bugs/sql/bug_ifnull_of_unsigned_is_rounded.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** Readings of 123456789 and 123456792 both came back as 123456790.0.

**Cause.** DataFusion's `nvl` takes the first of a list of types that both arguments fit, which for an unsigned and a signed integer is a
32-bit float.

**Fix.** `mend/defaults.rs` calls `coalesce` in its place when both arguments are numbers. Other pairs, such as a number and `'none'`, keep
`nvl`'s rule, since `coalesce` would refuse them. The result for an unsigned field is now a decimal without places.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs` and the DuckDB comparison.
