# A failed probe made all parameters text

Script: `tests/bugs/postgres/bug_failed_probe_makes_all_parameters_text.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** asyncpg was told `text` for a bound of times.

**Cause.** A key got another tag under another number, and a time plus an interval stood as an interval.

**Fix.** Tags go by their `SELECT`. Such a sum stands as NULL if an earlier place has typed its parameter.

**Tests.** The script.
