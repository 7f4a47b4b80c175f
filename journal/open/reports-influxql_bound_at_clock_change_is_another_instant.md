# Influxql bound at clock change is another instant

Script: `tests/bugs/reports/bug_influxql_bound_at_clock_change_is_another_instant.py`. Found by an independent tester of 0.8.0.

**How it shows.** With `tz`, InfluxQL reads a local bound in the hour that clocks repeat or skip as another instant than InfluxDB 1.6 does, so a total differs.

**Cause,** model-labelled and as of 0.8.0. crates/influxql/src/time.rs:96 takes the first of two instants, and :179 the end of a gap. Go looks up the offset as if the time were UTC, and corrects it once, which east of Greenwich gives the second.

**Attempts.** None yet.
