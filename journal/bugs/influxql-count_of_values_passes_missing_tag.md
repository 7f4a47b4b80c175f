# A count of tag values took in series that lack the tested tag

Script: `tests/bugs/influxql/bug_count_of_values_passes_missing_tag.py`. Found by comparing `SHOW` with InfluxDB 1.6.7, and at first only listed as a difference.

**How it showed.** `SHOW TAG VALUES CARDINALITY WITH KEY = host WHERE site != 'north'` was higher than InfluxDB's.

**Cause.** For this count InfluxDB tests each series twice, the second time on a plain map of its tags (`matchTagValues`), in which a missing one is null.

**Fix.** `fail_missing_tags` adds to each test that its tag be there.

**Cost.** As in InfluxDB, the count can be lower than the length of `SHOW TAG VALUES` under the same condition.

**Tests.** The script, and `beside_influxdb.py counts`.
