# Range in filter or join has two clocks

Found by an independent tester of 0.9.0.

**How it showed.** A local day has 23 or 25 hours' readings if its start is in an aggregate's `FILTER`, or is a column of dates, and its end is a `TIMESTAMP`.

**Cause.** Ends were paired only with their like, constant or not, and only in `WHERE` and `ON`.

**Fix.** An end without a partner of its like is paired with any other. In one condition, or in the `WHERE` of that join, the `TIMESTAMP` is local. A date in a call's `FILTER` or `CASE`, or in another `SELECT`, gets 400 with the cast that settles it.

**Attempts.** One rule for every `TIMESTAMP` beside a zoned time would be simpler, but would move answers that both earlier releases document as UTC.

**Cost.** A range from a column of dates to a `TIMESTAMP` changes its answer or gets 400.

**Test.** `tests/bugs/answers/bug_range_in_filter_or_join_has_two_clocks.py`. `tests/clients/test_meanings.py` has its siblings.
