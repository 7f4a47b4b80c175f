# A weighted mean of decimals met no default

Script: `tests/bugs/reports/bug_weighted_mean_of_decimals_meets_no_default.py`. Found by an independent tester of these fixes.

**How it showed.** 400 in `coalesce`. 0.8.0 was right.

**Cause.** Every quotient had been widened to 14 places, in 256 bits.

**Fix.** Only an integer over a decimal gets more places, and stays in 128 bits.

**Tests.** The script.
