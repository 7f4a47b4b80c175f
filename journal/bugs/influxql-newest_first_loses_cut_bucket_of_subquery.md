# Newest first, the cut bucket of a subquery was lost

Script: `tests/bugs/influxql/bug_newest_first_loses_cut_bucket_of_subquery.py`. Found by a tester of InfluxQL, by comparing with InfluxDB 1.6.7.

**How it showed.** Daily peaks from 06:00 on gave two days in ascending order, and one in descending.

**Cause.** Filling dropped the points that were left after the last bucket of the range.

**Fix.** They are passed on.

**Tests.** The script.
