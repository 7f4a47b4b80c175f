# `first` of tied booleans was `true`

Script: `tests/bugs/influxql/bug_first_of_tied_booleans_is_true.py`. Found by a tester of InfluxQL, by comparing with InfluxDB 1.6.7.

**How it showed.** InfluxDB gave `false` and the other series.

**Cause.** Every tie went to the greater value, also at the owners.

**Fix.** Such a tie goes to `false`. Owners, whose rule SQL and older nodes share, are asked for each series' first point. That costs a row for each series and bucket.

**Tests.** The script, and `beside_influxdb.py kinds`, which compares with InfluxDB itself.
