# Gapfill misses bounds on at time zone

Found by an independent tester of 0.9.0.

**How it showed.** Gap filling leaves out the empty days at both ends if the range is on `time AT TIME ZONE …`, as queries from PostgreSQL have it.

**Cause, as the tester read it.** crates/sql/src/mend/zones.rs, `keeps_order`, does not know `timezone` or `to_local_time`, so gapfill/bounds.rs finds no range, and says nothing.

**Attempts.** None yet.

**Test.** `tests/bugs/dialect/bug_gapfill_misses_bounds_on_at_time_zone.py`.
