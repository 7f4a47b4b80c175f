# A client that polls in a pipeline outlasts its node's stop

Script: `tests/bugs/postgres/bug_polling_pipeline_outlasts_stop.py`. Found by a tester of clients and SQL, by trying siblings of a fixed bug.

**How it showed.** A node went on answering new queries for 75 s after its SIGTERM, until the test ended. 0.8.0 has it too.

**Cause.** `begin_work` in `crates/postgres/src/session/queries.rs` takes all statements before a `Sync` as sent together, also those that follow an answered `Flush`.
