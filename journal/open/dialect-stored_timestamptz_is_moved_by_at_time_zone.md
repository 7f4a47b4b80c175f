# Stored timestamptz is moved by at time zone

Found by an independent tester of 0.9.0.

**How it showed.** `AT TIME ZONE` moves the instant of a `TIMESTAMPTZ` column, so a job that began at 00:30 on 2 July in Berlin shows as 22:30 on 1 July.

**Cause, as the tester read it.** a table without time stores `TIMESTAMPTZ` as `TIMESTAMP`, and crates/sql/src/mend/local/origins.rs, `Kind::of_stored`, calls each such column `Utc`. Only a cast's field is marked as an instant, so `at_time_zone` reads the column as a local time.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_stored_timestamptz_is_moved_by_at_time_zone.py`.
