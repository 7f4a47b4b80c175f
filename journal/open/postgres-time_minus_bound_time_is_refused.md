# Time minus bound time is refused

Script: `tests/bugs/postgres/bug_time_minus_bound_time_is_refused.py`. Found by an independent tester of clients.

**How it shows.** `time - $1` is refused if the driver leaves the type open and binds a time, as JDBC's `setTimestamp` and asyncpg do.

**Cause.** `beside` (crates/postgres/src/params/infer.rs) makes what is subtracted from a time an interval, whatever its text is.
