# Rounded price times a factor is a cent short

Found by an independent tester of 0.9.0.

**How it showed.** `round(price * 1.25, 2)` is a cent short for 143 of the prices up to 100.00, and an `UPDATE` saves that.

**Cause, as the tester read it.** `fractions::exactly` makes the product a float, and `numbers::functions` takes over `round` only for a `NUMERIC`. DataFusion's multiplies the float by 100 first, which gives 999.4999999999999.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_rounded_price_times_a_factor_is_a_cent_short.py`.
