# Bound timestamp is utc where written one is local

Found by an independent tester of 0.9.0.

**How it showed.** Beside `AT TIME ZONE` of an instant, a bound or cast timestamp is read in UTC and the same one in quotes locally, so drivers disagree by the offset.

**Cause, as the tester read it.** crates/sql/src/mend/local/origins.rs, `is_source`, calls a cast of text `Written` and a literal of the type `Utc`, and a bound time is such a literal. So `meet` does not put it on the clock.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_bound_timestamp_is_utc_where_written_one_is_local.py`.
