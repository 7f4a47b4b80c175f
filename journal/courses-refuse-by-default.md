# Courses answer only what they can trace

**The problem.** A course bridges the points that a query leaves out. Each condition or key that was not recognised was taken for harmless, so each new spelling of
"these hours" gave a false figure. Two rounds of fixes had added spellings, and the next test found seven more.

**The choice.** `courses/trace.rs` follows a value, the time and the conditions together down to their tables. The default is a refusal:

| What | Answered if |
|---|---|
| A condition on time | It is a range or a period, or tests single instants |
| A key | No field or time decides it, also by way of a join, a subquery or `unnest` |
| A value | The time does not decide where it is NULL |
| A condition on a state | Another state is seen to pass it |

**Rejected.** Refusing every condition on a state would have refused `state IN ('Run', 'Stop')`, which is right. Refusing every field that meets a register
would have refused `kw > rated / 10` beside a join by tags.

**What it costs.** Sampling by `to_unixtime(time) % 600 = 0`, and a join by `USING (hour)` that happens to cover every hour, were right, and at first got 400. Both are answered again:
the one picks instants, and the other is checked as its rows pass.

**The guard.** `tests/sql/historian.rs` picks random hours in 110 spellings. Its first run found one that the fix had missed: `EXISTS` in a `CASE`.
