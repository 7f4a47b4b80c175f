# A range in two clauses had its ends on two clocks

Script: `tests/bugs/answers/bug_range_in_two_clauses_has_ends_on_two_clocks.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** Rows fell into two adjoining periods, or into none. 0.8.0 was right.

**Cause.** Each step of a plan chose its own clock.

**Fix.** If one step reads such an end locally, and another has one in UTC that is made of a date, the query is analysed again with all of them in UTC. Equalities stay local.

**Cost.** Such a query is analysed twice.
