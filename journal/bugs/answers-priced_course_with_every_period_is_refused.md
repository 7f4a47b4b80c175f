# A priced course with every period was refused

Script: `tests/bugs/answers/bug_priced_course_with_every_period_is_refused.py`. Found by an independent tester of these fixes.

**How it showed.** 400, or an internal error. 0.8.0 was right.

**Cause.** A period had to be there for all sites, seconds over a constant had no grid, and a key of `USING` had been put in a call.

**Fix.** Only the sites count that have the periods on either side. Such a quotient has a grid, and such a join becomes one by `ON`.
