# The days of a duration with a default were zero

Script: `tests/bugs/postgres/bug_days_of_duration_with_default_are_zero.py`. Found by an independent tester of the clients.

**How it showed.** 55 hours had 0 days.

**Cause.** Beside an interval, a difference of times becomes one of hours alone.

**Fix.** `extract` follows an interval back to such a difference, and then carries hours into days. Doing that in the cast would have changed sums with zoned
times.
