# `SLIMIT` picked from the other end under `ORDER BY time DESC`

Script: `tests/bugs/influxql/bug_slimit_picks_other_series.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** `SLIMIT 1` gave device c where InfluxDB gives a.

**Cause.** Series were numbered as they were sent, which is in reverse.

**Fix.** They are numbered from the first, so all must be known beforehand. The first form of this
[stopped reading in slices](influxql-newest_first_with_slimit_runs_out_of_memory.md).

**Tests.** The script, which does not depend on timing.

**What is left.** A series without the selected field is not counted, where InfluxDB counts it.
