# Gapfill misses bounds on at time zone

Found by an independent tester of 0.9.0.

**How it showed.** Gap filling leaves out the empty days at both ends if the range is on `time AT TIME ZONE …`, as queries from PostgreSQL have it.

**Cause.** The search for bounds did not follow `AT TIME ZONE`, `to_local_time` or a count of seconds.

**Fix.** It follows them, as functions that rise with time but for a change of the clocks. A bound on any other function of time is still passed over, and the buckets then stop at the data.

**Cost.** None.

**Test.** `tests/bugs/dialect/bug_gapfill_misses_bounds_on_at_time_zone.py`. `tests/clients/test_meanings.py` has its siblings.
