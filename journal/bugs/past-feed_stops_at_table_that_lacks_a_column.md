# A feed stopped at a table that lacked a column

Script: `tests/bugs/past/bug_feed_stops_at_table_that_lacks_a_column.py`. Found by an independent tester of the past.

**How it showed.** `floor(oil) > 80 OR kw > 5` got 400.

**Cause.** The missing column has no type, with which a few functions plan and then fail.

**Fix.** Those calls, and `||` of two such, are NULL before they are typed.

**Tests.** The script, and `crates/sql/tests/sql/values.rs`.
