# A quotient by a `numeric` parameter never ran

Script: `tests/bugs/postgres/bug_quotient_by_numeric_parameter_never_runs.py`. Found by an independent tester of these fixes.

**How it showed.** "Cached statement plan is invalid". 0.8.0 was right.

**Cause.** A long decimal lost its cast, and so was divided as a float.

**Fix.** It is cast to its own type.

**Tests.** The script.
