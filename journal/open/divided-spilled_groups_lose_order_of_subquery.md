# Spilled groups lose order of subquery

Found by an independent tester of 0.9.0.

**How it showed.** Once groups spill, `last_value`, `first_value`, `string_agg` and `array_agg` over a sorted subquery take each group's rows in another order.

**Cause, as the tester read it.** `keep_sorts` in crates/sql/src/general/orders.rs only has the rows arrive in order, and the calls go by arrival. An aggregate that spills writes its states to several files and merges those by the group's key alone, so the states of one group come back in any order. That merge breaks ties in turn (`enable_round_robin_tie_breaker`), which fits the answers: they are rotations of the right ones.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_spilled_groups_lose_order_of_subquery.py`.
