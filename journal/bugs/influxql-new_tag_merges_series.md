# A tag that arrived during a query merged two series

Script: `tests/bugs/influxql/bug_new_tag_merges_series.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** While `GROUP BY *` ran over 60 tables, the reading of `id=a,phase=2` was shown as one of `id=a` in most rounds.

**Cause.** A scan that meets a newer schema is refused so that the query can be planned again. InfluxQL only swapped the table's schema and
scanned again, in four loops of its own. What `*` stood for stayed as it was.

**Fix.** The four loops are gone, and one place starts every scan. A SELECT that has sent nothing is planned again from the start, twice at
most. Any other statement keeps its schema and adds `new_tag IS NULL` to the scan. That is right because every row with a tag that the plan
lacks was written after the statement began, so it need not be shown.

The cost is the work that is thrown away, up to twice, and one lookup of the table for each scan. On `/api/v3/query_influxql` and Flight,
the schema is sent with the first batch.

**Tests.** The script, which depends on timing, and `a_tag_that_arrives_during_an_influxql_download_merges_no_series` in
`tests/cluster/queries.rs`, which does not.

**Not taken.** The filter alone passes the script. But `SELECT *` would then show a new line without its new field, where planning again
costs little. That remains only for a statement that has begun to answer or has been planned three times, as it does in SQL.

**A trap.** Only the first scan of a table is told of the newer schema, so each scan compares versions itself.
