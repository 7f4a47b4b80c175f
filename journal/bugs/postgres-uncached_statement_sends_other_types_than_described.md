# An uncached statement sent other types than were described

Script: `tests/bugs/postgres/bug_uncached_statement_sends_other_types_than_described.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** asyncpg read 2.5e-323 for 5.

**Cause.** A second `Parse` forgot the description.

**Fix.** The same text keeps it until it is bound. A statement whose rows are read in binary without any description is first planned as it would be described, which costs one more plan.

**Tests.** The script.
