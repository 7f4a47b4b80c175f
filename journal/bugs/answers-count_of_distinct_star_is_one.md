# `count(DISTINCT *)` was 1

Script: `tests/bugs/answers/bug_count_of_distinct_star_is_one.py`. Found by an independent tester of SQL's answers.

**How it showed.** Any rows counted as one.

**Cause.** The planner puts a constant in the star's place.

**Fix.** It is refused by name.

**Tests.** The script.
