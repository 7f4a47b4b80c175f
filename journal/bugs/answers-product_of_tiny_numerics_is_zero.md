# A product of tiny numerics was 0

Script: `tests/bugs/answers/bug_product_of_tiny_numerics_is_zero.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** `1e-12::numeric * 1e-12::numeric * 1e12::numeric` was 0.

**Cause.** An unreleased fix rounded all such arithmetic to 18 places.

**Fix.** A result that its constants make tiny gets the places for 12 digits. Any other value counts as 1, so a tiny value in a column is still rounded to 18.

**Rejected.** As many places as provably fit. A constant of 0.5 would get 37, and its sum over 20 rows would overflow.
