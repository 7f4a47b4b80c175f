# Pages of table without time are not counted

Script: `tests/bugs/strain/bug_pages_of_table_without_time_are_not_counted.py`. Found by an independent tester of 0.8.0.

**How it shows.** One query that keeps the rows of a table without time, as a window or an `UPDATE` of keys does, takes a node past its memory by the table's size.

**Cause,** model-labelled and as of 0.8.0. crates/assets/src/shelf.rs:84 decodes each page `outside` the query's quota, since the cache may keep it. The query gets those very arrays, and they stay uncounted when the cache has long let go of them.

**Attempts.** None yet.
