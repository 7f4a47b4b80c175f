# DISTINCT, UNION and IN told 24 hours from a day

Script: `tests/bugs/sql/bug_equal_intervals_told_apart.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** A gap of a day was not found in a list.

**Cause.** The optimiser makes groups and joins of these after intervals were mended.

**Fix.** DISTINCT over intervals becomes a grouping as in [months_become_thirty_days](sql-months_become_thirty_days.md), and both sides of
IN are compared by length. The keys of ROLLUP and CUBE are not covered.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
