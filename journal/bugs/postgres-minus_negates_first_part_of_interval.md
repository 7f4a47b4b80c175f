# A minus negated the first part of an interval

Script: `tests/bugs/postgres/bug_minus_negates_first_part_of_interval.py`. Found by an independent tester of the clients.

**How it showed.** `-interval '1 hour 30 minutes'` was 30 minutes back.

**Cause.** DataFusion's planner puts the sign before the text.

**Fix.** The interval is put in brackets, and negated as a value.
