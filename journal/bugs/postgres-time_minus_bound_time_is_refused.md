# Time minus bound time is refused

Script: `tests/bugs/postgres/bug_time_minus_bound_time_is_refused.py`. Found by an independent tester of clients.

**How it showed.** `time - $1` is refused if the driver leaves the type open and binds a time, as JDBC's `setTimestamp` and asyncpg do.

**Cause.** `beside` (crates/postgres/src/params/infer.rs) makes what is subtracted from a time an interval, whatever its text is.

**Fix.** Text that is a time is read as one there, in the zone of what it is taken from. asyncpg is told of an interval, and still needs `$1::timestamp`.
