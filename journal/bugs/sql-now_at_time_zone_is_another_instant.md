# `now() AT TIME ZONE` was another instant

Script: `tests/bugs/sql/bug_now_at_time_zone_is_another_instant.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** It had UTC's clock with Tokyo's offset.

**Cause.** Without a default zone, `now()` and `timestamptz` have the type of a local time.

**Fix.** `parse/spellings.rs` makes it `tz(…)` where the operand is visibly one of these, or is computed from one. A default zone was
rejected, since it would change the type and text of every `now()`. So an instant that first becomes a column of a subquery is still read as
local, as `time` is.

**Tests.** The script.
