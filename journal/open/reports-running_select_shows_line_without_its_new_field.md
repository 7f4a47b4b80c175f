# Running select shows line without its new field

Script: `tests/bugs/reports/bug_running_select_shows_line_without_its_new_field.py`. Found by an independent tester of 0.8.0.

**How it shows.** An InfluxQL `SELECT *` that has begun to answer shows a line that was written meanwhile without its new field, as a row that the table never had.

**Cause,** model-labelled and as of 0.8.0. crates/influxql/src/read/mod.rs:175 keeps a begun statement's schema. It leaves out the series with a new tag, but not the rows with a new field.

**Attempts.** None yet.
