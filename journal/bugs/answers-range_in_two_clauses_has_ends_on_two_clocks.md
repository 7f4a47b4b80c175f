# A range in two clauses had its ends on two clocks

Script: `tests/bugs/answers/bug_range_in_two_clauses_has_ends_on_two_clocks.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** Rows fell into two adjoining periods, or into none. 0.8.0 was right.

**Cause.** Each step of a plan chose its own clock.

**Fix.** If two steps each test one end from a column of dates, by different clocks, the query is analysed again with both in UTC. Doing so for all ends [moved the days of views](sql-filter_moves_local_day_of_view.md).

**Cost.** Such a query is analysed twice.
