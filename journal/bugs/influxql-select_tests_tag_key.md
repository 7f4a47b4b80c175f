# A `SELECT` with a test of `_tagKey` gave nothing

Script: `tests/bugs/influxql/bug_select_tests_tag_key.py`. Found by an independent test of the fixes to `SHOW`; its siblings by reading InfluxDB's source.

**How it showed.** `SELECT v FROM cpu WHERE _tagKey = 'x'` had no rows, and all of them in InfluxDB 1.6. `_tagValue != 'x'` was the other way round.

**Cause.** InfluxDB runs some `SHOW` statements as a `SELECT` of five made-up columns, which any `SELECT` can therefore name. We took them for unknown tags.

**Fix.** A test of `_tagKey` on a measurement passes. Other uses are refused by name: InfluxDB answers them with rows dated 1970 that join no real row.
A real column of such a name stays an ordinary column, and over a subquery they are unknown names, as in InfluxDB.

**Cost.** None.

**Tests.** The script.
