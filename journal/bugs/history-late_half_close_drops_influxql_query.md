# An InfluxQL query got no answer after a late half-close

- **Found by** a tester of the rule for [late closes](../late-closes.md), who had not written it.
- **How it showed:** a `SELECT` at `/query`, whose client closed its sending side after 0.3 s, got no byte. SQL was answered.
- **Cause:** whether a request can undo something was judged by its path, and `/query` takes changes too, some even by GET.
- **Fix:** as in SQL, the request counts as a query until its statements are parsed. If any does more than read, the client is checked before the first runs.
- **Cost:** one more reference count for each request to `/query`.
- **Test:** `tests/bugs/history/bug_late_half_close_drops_influxql_query.py`, which also checks that a late `DELETE` is dropped.
