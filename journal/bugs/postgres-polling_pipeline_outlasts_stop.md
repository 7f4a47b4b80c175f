# A polling pipeline outlasted a stop

Script: `tests/bugs/postgres/bug_polling_pipeline_outlasts_stop.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** The node did not stop.

**Cause.** All up to a `Sync` counted as sent together.

**Fix.** A `Flush` ends that too.

**Tests.** The script.
