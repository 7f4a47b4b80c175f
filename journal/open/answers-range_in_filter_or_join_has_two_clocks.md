# Range in filter or join has two clocks

Found by an independent tester of 0.9.0.

**How it showed.** A local day has 23 or 25 hours' readings if its start is in an aggregate's `FILTER`, or is a column of dates, and its end is a `TIMESTAMP`.

**Cause, as the tester read it.** A guess. The fix of answers/constant_range_in_two_clauses_has_two_clocks pairs the ends of a range by their spelling and their clause.

**Attempts.** None yet.

**Test.** `tests/bugs/answers/bug_range_in_filter_or_join_has_two_clocks.py`.
