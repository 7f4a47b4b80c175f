# `duration_in` passed a condition that kept one state

Script: `tests/bugs/answers/bug_duration_in_passes_condition_that_keeps_one_state.py`. Found by an independent tester of SQL's answers.

**How it showed.** 12 hours of running were 24.

**Cause.** Only comparisons of the bare field with one constant were refused.

**Fix.** The conditions on the field are tried with the query's constants and their neighbours. Unless another state passes, it gets 400. An
inner join to a register that has one code is still answered.

**Tests.** The script, and `crates/sql/tests/sql/historian.rs`.
