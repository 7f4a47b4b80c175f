# Times without a type lose their zone

Script: `tests/bugs/postgres/bug_untyped_times_lose_their_zone.py`. Found by a tester of clients and SQL, by comparing with 0.8.0.

**How it showed.** A bound list of local days matched no row, and shifts with a bound origin of 06:00+01:00 began at 05:00. 0.8.0 had both right.

**Cause.** `untyped` in `crates/postgres/src/params/decode.rs` makes instants in UTC of texts that the engine would read by their zone.
