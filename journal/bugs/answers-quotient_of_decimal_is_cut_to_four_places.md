# The quotient of a decimal was cut to four more places

Script: `tests/bugs/answers/bug_quotient_of_decimal_is_cut_to_four_places.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** A sum of small quotients was 0.

**Cause.** Arrow's rule.

**Fix.** It is rounded to ten places, as an integer's is. Products of such quotients [no longer overflow](postgres-product_of_bare_numerics_overflows.md), which
had stopped an earlier attempt.
