# `date_trunc` split a day whose midnight comes twice

Script: `tests/bugs/sql/bug_date_trunc_splits_long_day.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** A day in the Azores was two rows.

**Cause.** DataFusion keeps each time's own offset there.

**Fix.** For a time in a zone, units from the hour up are computed by `date_bin_wallclock`, which push-down knows as well.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs` and the DuckDB comparison.
