# Filter moves local day of view

Script: `tests/bugs/sql/bug_filter_moves_local_day_of_view.py`. Found by an independent tester of queries.

**How it showed.** A condition on a view of one local day moves that view to UTC's day, so it gives rows that the view does not have.

**Cause.** `on_one_clock` (crates/sql/src/mend/local_days.rs) has one `Clocks` for the whole plan. One end in UTC takes every date that ends a range there: also those of a range that has both of its ends, of a stored view, and of another branch of a union.

**Fix.** Only filters and joins that test just one end from a column of dates share a clock.
