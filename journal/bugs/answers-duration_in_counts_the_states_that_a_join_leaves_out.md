# `duration_in` counted the states that a join or a condition left out

Script: `tests/bugs/answers/bug_duration_in_counts_the_states_that_a_join_leaves_out.py`. Found by an independent tester of queries.

**How it showed.** A machine that ran for two of four hours had run for four, under `state <> 'Stop'` or a join to a register of one code.

**Cause.** The points of the other state were dropped, and the course bridged them. Refusals went by the text of a condition, which cannot show whether a third state exists.

**Fix.** Such a point still ends the state before it. `courses/states.rs` takes a condition on the followed field off the rows' way, and makes an inner join by that
field an outer one. The test becomes part of the state, and the `FILTER` of other aggregates.

**Rejected on paper.** Failing the query at a point that the join drops. The scans for the points around a range read all time, so one unknown code a year ago would refuse today's report.

**Cost.** `state <> 'Bad'` no longer bridges: `nullif(state, 'Bad')` does. A device whose points are all left out gets a row with 0. Other aggregates beside such a call are filtered at the node that was asked.

**What remained.** [Other joins](answers-duration_in_counts_what_other_joins_leave_out.md).

**Tests.** The script, and `a_point_that_a_condition_leaves_out_ends_a_state` in `crates/sql/tests/sql/historian.rs`.
