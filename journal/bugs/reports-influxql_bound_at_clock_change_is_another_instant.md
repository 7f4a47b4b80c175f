# An InfluxQL bound at a change of clocks was another instant

Script: `tests/bugs/reports/bug_influxql_bound_at_clock_change_is_another_instant.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** A count up to 02:00 in Oslo differed by an hour from InfluxDB's.

**Cause.** A repeated local time was its first instant, and a skipped one the end of the gap.

**Fix.** As in Go, the offset is looked up as if the time were in UTC, and corrected once. Buckets keep their own rule.

**Tests.** The script, and `beside_influxdb.py clocks`, which compares with InfluxDB itself.
