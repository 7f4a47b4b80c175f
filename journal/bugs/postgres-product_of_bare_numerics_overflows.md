# A product of bare numerics overflowed

Script: `tests/bugs/postgres/bug_product_of_bare_numerics_overflows.py`. Found by an independent tester of the clients.

**How it showed.** 400. 0.8.0 was right.

**Cause.** The places that an unreleased fix gave to constants and quotients add up in a product.

**Fix.** Arithmetic on those that would have over 18 places is computed in 256 bits, and rounded to 18. Decimals whose places the query names are left exact.

**Attempts.** As a pass of its own it came too late, since DataFusion types a node after each pass.
