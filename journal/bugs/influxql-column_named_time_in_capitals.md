# A field called `Time` was left out, and broke `SELECT *`

Script: `tests/bugs/influxql/bug_column_named_time_in_capitals.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** `SELECT "Time", kw` gave `kw` alone, and `SELECT *` an error.

**Cause.** One test for the name of time ignored case everywhere. InfluxDB does so only in WHERE and GROUP BY.

**Fix.** After SELECT only `time` in lower case is the row's time. `SELECT TIME, kw` now has an empty column `TIME`, as in InfluxDB. No
cost.

**Tests.** The script, which does not depend on timing.
