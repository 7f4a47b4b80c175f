# Influxql divides as integers beside floats

Script: `tests/bugs/reports/bug_influxql_divides_as_integers_beside_floats.py`. Found by an independent tester of 0.8.0.

**How it shows.** Over a measurement of integers and one of floats, InfluxQL's `WHERE v / 2 = 2` divides as integers in the first, and picks other rows than InfluxDB 1.6.

**Cause,** model-labelled and as of 0.8.0. crates/influxql/src/formula.rs:127 divides a condition's integers as such, by each table's own kind. InfluxDB first casts to the kind that wins.

**Attempts.** None yet.
