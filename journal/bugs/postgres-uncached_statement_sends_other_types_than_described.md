# An uncached statement sent other types than were described

Script: `tests/bugs/postgres/bug_uncached_statement_sends_other_types_than_described.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** asyncpg read 2.5e-323 for 5.

**Cause.** A second `Parse` forgot the description.

**Fix.** The same text keeps it until it is bound. A pooler took [another fix](postgres-pooled_statement_gets_other_types_than_described.md). Planning such a statement from samples broke clients that had described its portal.

**Tests.** The script.
