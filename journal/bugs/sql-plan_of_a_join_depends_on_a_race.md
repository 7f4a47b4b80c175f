# The plan of a join depended on a race

- **Found by** the gate on a second machine, where `parts_together_give_the_whole_answer` saw no parts in a plan that had them on the first.
- **How it showed:** a join of two small sides had one of two plans. The answers were the same, but for the order of their rows.
- **Cause:** both sides are run to see whether one is small, and the first to end took its side's place. If that was the raw rows, nothing was left to divide.
- **Fix:** they still run side by side, but their results are taken in an order that the plan alone gives: a table without series, named series, rows without a condition on a field,
  other rows, groups. That is the order of what it costs to learn that a side is large. Beside groups, a side with enough rows to be divided is not small.
- **Cost:** of two sides that both read a whole table, the first may be waited for where the second would have narrowed it.
- **Test:** `the_plan_of_a_join_is_the_same_whichever_side_answers_first` in `crates/sql`, which delays each table in turn.
