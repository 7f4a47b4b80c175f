# A state over a join that leaves nothing out was refused

Script: `tests/bugs/answers/bug_state_over_join_that_leaves_nothing_out_is_refused.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 400. 0.8.0 was right.

**Cause.** Such joins were refused by their form.

**Fix.** Steps get [the check of periods](answers-line_bridges_empty_hours_that_its_join_lacks.md). A filtered register of states is joined as an outer join,
which fails at a point that finds no row.
