# `SLIMIT` picked from the other end under `ORDER BY time DESC`

Script: `tests/bugs/influxql/bug_slimit_picks_other_series.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** `SLIMIT 1` gave device c where InfluxDB gives a.

**Cause.** Series were numbered as they were sent, which is in reverse.

**Fix.** They are numbered from the first, by the count of the measurement's series. That count must be known beforehand, so such a
statement is not read in slices: without a LIMIT, one whose raw rows pass the query's memory now gets 400.

**Tests.** The script, which does not depend on timing.

**What is left.** A series without the selected field is not counted, where InfluxDB counts it.
