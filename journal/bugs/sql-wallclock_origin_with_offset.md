# A wall-clock origin with an offset was off by that offset

Script: `tests/bugs/sql/bug_wallclock_origin_with_offset.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** Shifts from `06:00+01:00` began at 05:00.

**Cause.** The origin was cast to UTC's clock, which was then read as the zone's.

**Fix.** `zones::local_origin` reads such an origin off the buckets' clock. Text that ends in `Z` or a zero offset is still taken as
written, so that days stay at midnight.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
