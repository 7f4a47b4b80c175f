# The time that is left has a day too many

Script: `tests/bugs/answers/bug_time_left_has_a_day_too_many.py`. Found by an independent tester of the fixes.

**How it shows.** `interval '5 days 2 hours'` less a difference of three days has 3 days and -22 hours.

**Cause.** `parts_of_duration` (crates/sql/src/mend/times.rs) leaves days and nanoseconds of opposite signs.
