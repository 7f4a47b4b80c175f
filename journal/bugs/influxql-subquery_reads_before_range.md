# A subquery of raw differences read a bucket before the range

Script: `tests/bugs/influxql/bug_subquery_reads_before_range.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** A panel of two hours had three buckets, and a total of 358 for 238.

**Cause.** A subquery inherits the outer buckets, and every transformation read one bucket further back.

**Fix.** Only a transformation of buckets does. No cost.

**Tests.** The script, which does not depend on timing.
