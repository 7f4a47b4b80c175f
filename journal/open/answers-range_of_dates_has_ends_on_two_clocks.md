# A range of dates has its ends on two clocks

Script: `tests/bugs/answers/bug_range_of_dates_has_ends_on_two_clocks.py`. Found by an independent tester of the fixes.

**How it shows.** A join on `local >= valid_from AND local < coalesce(valid_to, now())` counts an hour twice in Oslo, and drops five in New York. 0.8.0 counts each row once.

**Cause.** crates/sql/src/mend/local_days.rs reads a date by the zone's clock, but leaves in UTC one that has met a time without a zone.
