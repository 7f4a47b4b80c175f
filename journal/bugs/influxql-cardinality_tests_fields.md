# `CARDINALITY` tested fields, where InfluxDB's counts nothing

Script: `tests/bugs/influxql/bug_cardinality_tests_fields.py`. Found by comparing `SHOW` with InfluxDB 1.6.7.

**How it showed.** `SHOW SERIES EXACT CARDINALITY WHERE v > 1` counted the series that have such a row. `SHOW FIELD KEY CARDINALITY` ignored its
condition, and `SHOW MEASUREMENT CARDINALITY` gave 0 where InfluxDB gives no row.

**Cause.** These statements, and `SHOW SERIES` with a range of time, had the conditions of a `SELECT`. InfluxDB runs them over its index, where fields have no values.

**Fix.** `fail_fields` makes each test false whose name is a field of any listed table.

**Cost.** With a condition, the schemas of all listed tables are loaded before the first is tested.

**Tests.** The script, and `beside_influxdb.py counts`. Two of its 180 statements were
[mended later](influxql-count_of_values_passes_missing_tag.md).
