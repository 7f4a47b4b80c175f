# A sum of two parameters took text

Script: `tests/bugs/postgres/bug_sum_of_two_parameters_takes_text.py`. Found by an independent tester of these fixes.

**How it showed.** asyncpg could not bind a number. 0.8.0 was right.

**Cause.** A parameter that met only another learnt nothing.

**Fix.** It meets what that one has met.

**Tests.** The script.
