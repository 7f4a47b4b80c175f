# Gap filling missed bounds that were not plain

Script: `tests/bugs/sql/bug_gapfill_misses_bounds.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** Ten hours gave 3 buckets, which hid an outage at either end.

**Cause.** The search followed the time only through columns, and conditions only through AND and OR.

**Fix.** `gapfill/bounds.rs` carries a range through any expression that rises with the time, by evaluating it at both ends. It also reads
NOT and constant conditions. `gapfill/twins.rs` finds the columns that joins make equal to the time, whose bounds count too.

A bound that a subquery gives is not known while planning. If no constant bounds that end, the query is refused; it used to stop at the
data. Filling up to it would need bounds at run time, which were not built.

**Tests.** The script.

This fix was itself corrected: see [sql-gapfill_of_latest_hours_refused](sql-gapfill_of_latest_hours_refused.md).
