# A course with a price for every hour was refused

Script: `tests/bugs/answers/bug_course_with_price_of_every_hour_is_refused.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 400, where 0.8.0 was right.

**Cause.** Every join by a period was refused, since it may leave points out.

**Fix.** Where no key or condition uses what the join looks up, it runs as an outer join. The query gets 400 at the first point that finds no row, or NULL for its value. That includes points outside the range, which are read for its edges.

**Tests.** The script.
