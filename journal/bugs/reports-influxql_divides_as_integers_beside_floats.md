# InfluxQL divided as integers beside floats

Script: `tests/bugs/reports/bug_influxql_divides_as_integers_beside_floats.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** `v / 2 = 2` passed 5 in a measurement of integers, beside one of floats.

**Cause.** A condition read each source's own kind. Over a subquery it also ignored casts.

**Fix.** What a condition computes with is a float in all sources if it is one in any, and casts apply to subqueries. Plain comparisons keep their kind, so owners still test them.

**Tests.** The script, and `beside_influxdb.py kinds`, which compares with InfluxDB itself.
