# Gap filling by a zoned time plus days left gaps

Script: `tests/bugs/reports/bug_gapfill_of_zoned_time_plus_days_leaves_gaps.py`. Found by an independent tester of loaders, exports and
reports.

**How it showed.** Empty buckets were missing on the night of a clock change.

**Cause.** The bounds were the sums of the range's ends, but such a sum steps back at a change of clocks, and with months at a month's end.

**Fix.** The sum is also tried at each quarter hour near either end: for 3 hours, or for 4 days with months. Dropping such bounds would have
lost the empty buckets at both ends on all other days. A bound from a subquery is still only moved.

**Tests.** The script, and `crates/sql/tests/sql/rewrites.rs`.
