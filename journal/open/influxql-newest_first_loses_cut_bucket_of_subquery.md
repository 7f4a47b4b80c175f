# Newest first, the cut bucket of a subquery is lost

Script: `tests/bugs/influxql/bug_newest_first_loses_cut_bucket_of_subquery.py`. Found by a tester of InfluxQL, by comparing generated subqueries with InfluxDB 1.6.7.

Daily peaks from 06:00 on gave two days in ascending order, and one in descending. `Filler::fill` drops the points that are left after the last bucket of the range.
