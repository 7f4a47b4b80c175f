# Hours after a local date are counted from midnight in UTC

Found by an independent tester (a model), comparing answers with those of 0.8.0. Script: `tests/bugs/reports/bug_hours_after_a_local_date_are_counted_in_utc.py`.

From `day` to `day + interval '24 hours'`, a time in New York passes for 19 hours and one in Tokyo for 33. In 0.8.0 both pass for 24, those of the day in UTC.

`meet_locally` in `crates/sql/src/mend/zones.rs` moves a bare date to the zone, and no time that is computed from one.
