# An interval without a unit was months in frames, casts and widths

Script: `tests/bugs/sql/bug_interval_without_unit_is_months.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** `RANGE 600 PRECEDING` covered fifty years.

**Cause.** Only an `INTERVAL` expression gets seconds as its default unit.

**Fix.** Casts, widths and frames over times now use the same parser settings. A bare number in a frame over dates is refused, since by then
it cannot be told from `interval '6'`.

The first attempt mended only casts, and the script held. A probe showed `date_bin_gapfill('3600', time)` still in months, where no cast was
left to mend. Widths now have a rule before coercion.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
