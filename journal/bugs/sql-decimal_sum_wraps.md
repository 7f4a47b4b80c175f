# A sum of DECIMAL(38) wrapped

Script: `tests/bugs/sql/bug_decimal_sum_wraps.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** A sum of 1.82e38 was -1.58e38.

**Cause.** DataFusion adds decimals in 128 bits without a check.

**Fix.** `exact_sums` in `mend/integers.rs` adds and averages decimals of over 20 digits in 256 bits, and refuses a total that does not fit
its type. Such sums are slower, by an amount not measured.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
