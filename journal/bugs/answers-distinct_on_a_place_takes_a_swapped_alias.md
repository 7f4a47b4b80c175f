# `DISTINCT ON (1)` took a swapped alias

Script: `tests/bugs/answers/bug_distinct_on_a_place_takes_a_swapped_alias.py`. Found by an independent tester of queries.

**How it showed.** `SELECT DISTINCT ON (1) a AS b, b AS a` kept a row for each `b`.

**Cause.** An earlier fix put the item's column in the number's place, where the planner looks among the aliases first.

**Fix.** The item's own alias is put there, if no other item has it.

**Tests.** The script.
