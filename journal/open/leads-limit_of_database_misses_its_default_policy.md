# Limit of database misses its default policy

Found by an independent tester of 0.9.0.

**How it showed.** `database limit plant` bounds none of the writes to `/write?db=plant`, if that database has a default retention policy, and says nothing.

**Cause, as the tester read it.** a limit is an attribute of one database of the catalog (`Database::write_limit`), and crates/ingest/src/resolve/series.rs `is_limited` and its like look at the database that the write is resolved to, which is `plant/year`. The command does not look for a default policy.

**Attempts.** None yet.

**Test.** `tests/bugs/leads/bug_limit_of_database_misses_its_default_policy.py`.
