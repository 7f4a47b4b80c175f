# A new column broke off a large SELECT

Script: `tests/bugs/influxql/bug_new_column_breaks_large_select.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** A download of 1.5 million rows broke off, and `SELECT v * 2 AS w INTO t FROM t` stopped half-way on its own new field.

**Cause.** A large result is read in slices, and those scans were outside the loops that tried again.

**Fix.** See [the new tag](influxql-new_tag_merges_series.md): every scan now goes on under a newer schema. No further cost.

**Tests.** The script, whose `INTO` does not depend on timing.
