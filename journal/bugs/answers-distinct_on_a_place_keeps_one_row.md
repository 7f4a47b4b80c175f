# `DISTINCT ON` a place kept one row

Script: `tests/bugs/answers/bug_distinct_on_a_place_keeps_one_row.py`. Found by the fixer of views that go by place, in a test of those.

**How it showed.** One device of two.

**Cause.** The planner takes the number for a constant.

**Fix.** It is replaced by that column, and refused under a `*`.

**Tests.** The script.
