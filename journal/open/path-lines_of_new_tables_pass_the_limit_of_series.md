# Lines of new tables pass the limit of series

Found by an independent tester of 0.9.0.

**How it showed.** One request takes a database to twice its limit of series, and several at once to more, if their lines make tables or tags.

**Cause, as the tester read it.** crates/ingest/src/resolve/series.rs, `screen_asks`, is told of `room` for series that have no hash yet, but the keeper sets none aside (crates/limits/src/series/book.rs, `judge`). Their rows are later `forced` in whatever the count, and `judge` in keeping.rs gives the same room to the request's other lines, since it adds the forced ones only afterwards.

**Attempts.** None yet.

**Test.** `tests/bugs/path/bug_lines_of_new_tables_pass_the_limit_of_series.py`.
