# The parts of a duration overlap

Script: `tests/bugs/answers/bug_parts_of_a_duration_overlap.py`. Found by a tester of clients and SQL, by comparing with PostgreSQL 15.

**How it showed.** A difference of 25.5 hours had 1 day, 25 hours and 1,530 minutes. 0.8.0 has it too.

**Cause.** Arrow gives a duration's whole length in each unit, and an interval's parts.
