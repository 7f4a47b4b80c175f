# Greatest takes local date in utc

Script: `tests/bugs/answers/bug_greatest_takes_local_date_in_utc.py`. Found by an independent tester of clients.

**How it shows.** `greatest`, `least` and `nullif` take a date beside a time in a zone for UTC's midnight, though `>=` takes it for the zone's.

**Cause.** `each_meeting` (crates/sql/src/mend/local_days.rs) passes over every function, and over values that are chosen.
