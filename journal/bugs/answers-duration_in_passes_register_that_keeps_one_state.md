# `duration_in` passed a register that keeps one state

Script: `tests/bugs/answers/bug_duration_in_passes_register_that_keeps_one_state.py`. Found by an independent tester of the fixes to courses.

**How it showed.** 24 hours for 8.

**Cause.** Filters inside a register, and most subqueries, were not looked at.

**Fix.** They get 400, as does a state that must equal a device's own value. A stored register that happens to list one state cannot be seen from the plan.

**Tests.** The script.
