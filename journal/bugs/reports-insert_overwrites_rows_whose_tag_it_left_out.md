# An INSERT overwrote the rows whose tag it left out

Script: `tests/bugs/reports/bug_insert_overwrites_rows_whose_tag_it_left_out.py`. Found by an independent tester of reports.

**How it showed.** It counted 100 rows and saved 10.

**Cause.** The rows were checked one by one, and not against each other.

**Fix.** Every computed `INSERT` passes its lines through [the check of exports](reports-large_export_passes_rows_that_overwrite_each_other.md) before it saves any.
It does so whatever the query selects, since a bucket without `GROUP BY` or a join collides as a missing tag does. Rows that give different fields still merge.
`VALUES` has an order, so its later row wins. InfluxQL's `INTO` follows InfluxDB, and is not checked.

**Cost.** A hash and 24 bytes of scratch file for each row past 100,000. A query that relied on overwriting gets 400.

**Tests.** The script, and a seeded one in `crates/sql/src/encode/collisions.rs`.
