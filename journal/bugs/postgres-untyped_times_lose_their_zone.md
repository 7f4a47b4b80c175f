# Untyped times lost their zone

Script: `tests/bugs/postgres/bug_untyped_times_lose_their_zone.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** A list of local days matched nothing, and an origin was an hour off. 0.8.0 was right.

**Cause.** They were made instants in UTC.

**Fix.** For a client that is not told of types, a time that meets a zone anywhere stays text, which the engine reads by that zone.

**Tests.** The script.
