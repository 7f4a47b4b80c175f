# A long number made decimals of the floats beside it

Script: `tests/bugs/sql/bug_long_number_makes_floats_decimal.py`. Found by an independent test of this round's fixes. It came with the fix
of [sql-long_number_is_rounded](sql-long_number_is_rounded.md), and was in no release.

**How it showed.** `5 / 1000000000000000000000` was 0.0000, and a bound of 31 digits on a float got 400.

**Cause.** Every long integer had become a DECIMAL(38). DataFusion merges that with a float as DECIMAL(38, 15), and gives a quotient four
places.

**Fix.** It is a float again, but keeps its digits as text until the types are known. `mend/long_numbers.rs` makes it a decimal only in a
sum, difference, remainder, `coalesce` and its like with a decimal, and in a comparison with a decimal or an integer.

A sum with an integer is a rounded float, as in 0.5.0: as a decimal it would have `kw < 1000000000000000000000000000000 - 1` refused. The
Rust test of `-9223372036854775809 + 1` now adds a decimal.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
