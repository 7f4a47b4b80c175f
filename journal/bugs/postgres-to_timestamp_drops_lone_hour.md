# `to_timestamp` dropped an hour without minutes

Script: `tests/bugs/postgres/bug_to_timestamp_drops_lone_hour.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** 24 hourly rows became one.

**Cause.** Where the fields make no whole time, DataFusion takes the date alone.

**Fix.** Zeros are put before the text, and the pattern reads from them what it lacks. A pattern that zeros cannot complete is refused.

**Tests.** The script, and `crates/sql/tests/sql/values.rs`.
