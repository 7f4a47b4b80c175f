# The first change of a long pipeline outlived its client

Script: `tests/bugs/postgres/bug_first_change_of_long_pipeline_outlives_its_client.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** It overwrote another client's later one.

**Cause.** Pending answers, which draw the reset, were sent only between changes.

**Fix.** They are sent before each.

**Tests.** The script.
