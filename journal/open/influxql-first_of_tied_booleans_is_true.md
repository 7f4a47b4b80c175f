# `first` of tied booleans is `true`

Script: `tests/bugs/influxql/bug_first_of_tied_booleans_is_true.py`. Found by a tester of InfluxQL, by comparing ties with InfluxDB 1.6.7.

Of two series with one time, InfluxDB gives the one that is `false`. `rank` gives every tie to the greater value.
