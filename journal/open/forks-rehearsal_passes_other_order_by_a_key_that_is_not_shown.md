# Rehearsal passes other order by a key that is not shown

Found by an independent tester of 0.9.0.

**How it showed.** A rehearsal says that nothing changes of a ranking that the new release reverses, if the query sorts by something that it does not show.

**Cause, as the tester read it.** `Shape::of` in src/upgrade/rehearse/shape.rs keeps the keys of `ORDER BY` only up to the first that is no column of the answer. With none left, `order_or_speed` in judge.rs compares rows of no columns, and gives `Outcome::Same`. The report does not mention the query at all.

**Attempts.** None yet.

**Test.** `tests/bugs/forks/bug_rehearsal_passes_other_order_by_a_key_that_is_not_shown.py`.
