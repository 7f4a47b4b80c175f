# A product after a quotient was refused

Script: `tests/bugs/reports/bug_product_after_a_quotient_is_refused.py`. Found by an independent tester of these fixes.

**How it showed.** 400 for too many places. 0.8.0 was right.

**Cause.** Every quotient had been widened to 14 places, in 256 bits.

**Fix.** Only an integer over a decimal gets more places, and stays in 128 bits.

**Tests.** The script.
