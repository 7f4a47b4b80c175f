# An instant that is built from a date moves with the zone

Script: `tests/bugs/answers/bug_instant_built_from_a_date_moves_with_the_zone.py`. Found by an independent tester of the fixes.

**How it shows.** `time::date + time::time` equals `time`, but not `tz(time, ZONE)`. A daily `date_bin` of a local time equals no date. 0.8.0 has neither fault.

**Cause.** crates/sql/src/mend/local_days.rs puts whatever came by way of a date on the zone's clock, though not the origin of `date_bin`.
