# Days of duration with default are zero

Script: `tests/bugs/postgres/bug_days_of_duration_with_default_are_zero.py`. Found by an independent tester of clients.

**How it shows.** `extract(day FROM coalesce(b - a, interval '0'))` is 0 for a stop of 55 hours, where it is 2 without the default, so long stops are missed.

**Cause.** Coercion casts the duration to an interval of 0 days and 55 hours. `parts_of_duration` (crates/sql/src/mend/times.rs) carries hours into days only for an argument that is still a duration.
