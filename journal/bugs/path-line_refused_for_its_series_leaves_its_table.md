# Line refused for its series leaves its table

- **Found by** an independent tester of 0.9.0.
- **How it showed:** in a cluster of nine nodes, a line that gets 400 for the limit of series leaves its new table behind.
- **Cause:** a home made the table and gave the text back, and the receiver gave the line's place to another.
- **Fix:** [Claims on series](../claims-on-series.md). A home makes no columns in a database with this limit.
- **Cost:** see that entry.
- **Tests:** `tests/bugs/path/bug_line_refused_for_its_series_leaves_its_table.py`.
