# `duration_in` counted what other joins left out

Script: `tests/bugs/answers/bug_duration_in_counts_what_other_joins_leave_out.py`. Admitted by the author of [the first fix](answers-duration_in_counts_the_states_that_a_join_leaves_out.md).

**How it showed.** Two hours of running were four, behind a join on two keys, a join in a subquery or a view, or a condition on the register's other columns.

**Cause.** The first fix matched one shape of plan. It did not follow the state down to where it is stored.

**Fix.** `courses/kept.rs` does, through projections, unions and joins, and carries what each point failed up in hidden columns. An inner join that looks the state up
becomes an outer one, with every condition on its register in its `ON`. A semi-join by its other keys still leaves out the devices that the register does not know.

**Cost.** Where more rows would change a step, as under a window, or where the register is a key of the groups, the query gets 400 at the first point that is left out.
A condition that also names another field still only picks points: `state <> lag(state)` must not end a state.

**Tests.** The script, and `a_point_that_a_condition_leaves_out_ends_a_state` in `crates/sql/tests/sql/historian.rs`.
