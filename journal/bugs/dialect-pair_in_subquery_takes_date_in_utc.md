# Pair in subquery takes date in utc

Found by an independent tester of 0.9.0.

**How it showed.** `(pipe, local day) IN (SELECT pipe, day …)` matches no row, and `NOT IN` excludes none, though the day alone does.

**Cause.** The rules for values that meet passed over a subquery of several columns.

**Fix.** The two rows meet value by value, for all those rules.

**Cost.** None.

**Test.** `tests/bugs/dialect/bug_pair_in_subquery_takes_date_in_utc.py`.
