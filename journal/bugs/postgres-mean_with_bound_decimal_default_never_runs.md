# A mean with a bound decimal default never ran

Script: `tests/bugs/postgres/bug_mean_with_bound_decimal_default_never_runs.py`. Found by an independent tester of these fixes.

**How it showed.** "Cached statement plan is invalid". 0.8.0 was right.

**Cause.** It was described as a float, and the real value gave a decimal of 19 places, which no float gives back.

**Fix.** Such a decimal is sent as the nearest float. So is one that is divided again.

**Tests.** The script.
