# Line refused for its series leaves its table

Found by an independent tester of 0.9.0.

**How it showed.** In a cluster of nine nodes, a line that gets 400 for the limit of series leaves its new table behind.

**Cause, as the tester read it.** the home is granted the table, and gives the text back since another of its wishes is refused (crates/ingest/src/resolve.rs, `wish`). The receiver then parses it. It notes that the home may have made columns (refer.rs, `heed`), but only the check of retention reads that. `screen_by_limit` in resolve/series.rs goes by `has_added_schema`, so it judges the line like any other, and gives its place to the first.

**Attempts.** None yet.

**Test.** `tests/bugs/path/bug_line_refused_for_its_series_leaves_its_table.py`.
