# A new column made a query with `tz()` count old rows twice

Script: `tests/bugs/influxql/bug_new_column_doubles_local_buckets.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** Beside new fields, 4 in 10 answers gave 100,000 for a day of 2008 that had 50,000 rows.

**Cause.** With a zone, the range is read in two scans. If the second met a newer schema, both were run again into the same totals.

**Fix.** See [the new tag](influxql-new_tag_merges_series.md): either the whole statement starts again with empty totals, or only the
refused scan does. No further cost.

**Tests.** The script. The test of the new tag covers the same code without timing.
