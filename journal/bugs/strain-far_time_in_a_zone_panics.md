# A far time in a zone panicked

Script: `tests/bugs/strain/bug_far_time_in_a_zone_panics.py`. Found by an independent tester of nodes under strain.

**How it showed.** The query got 500.

**Cause.** chrono panics when a local time is past its calendar, which only units coarser than nanoseconds reach.

**Fix.** Such a time is checked before a cast or a function reads its clock, and gets 400 within a day of either end.

**Tests.** The script.
