# A local time that is bounded by a date plus a number panics

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_local_time_before_date_plus_days_panics.py`.

`integral` and gap filling get 500, "primitive array", under `tz(time, zone) < day + 1`. 0.8.0 answers them.

The kernel `local_midnight` in `crates/sql/src/mend/zones.rs` takes its operand for dates, and gets another type when that bound is worked out during planning.
