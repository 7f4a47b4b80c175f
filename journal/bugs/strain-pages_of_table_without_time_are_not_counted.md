# Pages of table without time are not counted

Script: `tests/bugs/strain/bug_pages_of_table_without_time_are_not_counted.py`. Found by an independent tester of 0.8.0.

**How it shows.** One query that keeps the rows of a table without time, as a window or an `UPDATE` of keys does, takes a node past its memory by the table's size.

**Cause,** model-labelled and as of 0.8.0. crates/assets/src/shelf.rs:84 decodes each page `outside` the query's quota, since the cache may keep it. The query gets those very arrays, and they stay uncounted when the cache has long let go of them.

**Fix.** Once the process holds three quarters of `--memory`, a page is decoded on the query's quota and stays out of the cache. A query that keeps such pages gets 400, and one that
streams them goes on. Pages are fetched eight at a time, but decoded only as they are taken. The script's peak is 861 MiB.

Charging every page was dropped on paper: it would refuse each window over a table of 96 MiB or more, which a node of 1 GiB answers within its memory.

**Cost.** A read of `/proc/self/statm` for each page that is not cached. Whether a large query is refused depends on what else the node holds. Without `/proc` nothing changes.

**Tests.** The script.
