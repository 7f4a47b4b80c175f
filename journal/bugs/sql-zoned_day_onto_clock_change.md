# Adding a day failed at a clock change, and a window ran to its end

Script: `tests/bugs/sql/bug_zoned_day_onto_clock_change.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** A day's window held 190 half-hours, and a bound of a day ago got 400.

**Cause.** Arrow fails if the sum is a local time that is skipped or shown twice, and window frames take that for an overflow.

**Fix.** `mend/zones.rs` adds days itself. A window's frame is computed inside DataFusion, so there the key is checked and such a row
refuses the query, with advice. Ordering by local time in its place was rejected, since it interleaves the repeated hour.

The first version made one call for each interval, and a chain of 600 got no answer. A chain is now one call.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs` and the DuckDB comparison.
