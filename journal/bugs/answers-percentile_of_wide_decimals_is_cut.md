# A percentile of wide decimals was cut

Script: `tests/bugs/answers/bug_percentile_of_wide_decimals_is_cut.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 0.01 for 0.015, and 500.25 for 500.5.

**Cause.** The rewrites knew only decimals of 128 bits and floats of 64.

**Fix.** They take the other widths too. The estimate of a `REAL` is a `DOUBLE`.

**Tests.** The script.
