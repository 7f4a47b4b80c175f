# Grouping sets told equal intervals apart

Script: `tests/bugs/reports/bug_grouping_sets_tell_equal_intervals_apart.py`. Found by an independent tester of loaders, exports and
reports.

**How it showed.** A day and 24 hours were two groups.

**Cause.** The rewrite that groups by length passed over grouping sets.

**Fix.** A window first replaces each interval by one that stands for its length. That costs a sort.

**Tests.** The script, and `crates/sql/tests/sql/rewrites.rs`.
