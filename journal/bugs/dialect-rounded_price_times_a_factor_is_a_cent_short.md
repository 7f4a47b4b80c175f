# Rounded price times a factor is a cent short

Found by an independent tester of 0.9.0.

**How it showed.** `round(price * 1.25, 2)` is a cent short for 143 of the prices up to 100.00, and an `UPDATE` saves that.

**Cause.** `round` of a float multiplied first, which makes 999.4999999999999 of 9.995.

**Fix.** `round` and `trunc` to some places go by the digits that a float is shown with, as the cast does. They compare it with the float nearest to the tie, and so print nothing.

**Cost.** Owners no longer compute `round(x, places)`, since those of earlier releases multiply. Grouping or summing by it reads the rows. `round(x * 10) / 10` stays at the owners.

**Test.** `tests/bugs/dialect/bug_rounded_price_times_a_factor_is_a_cent_short.py`. `tests/clients/test_meanings.py` has its siblings. A unit test compares it with decimal rounding.
