# Rehearsal passes other order by a key that is not shown

Found by an independent tester of 0.9.0.

**How it showed.** A rehearsal says that nothing changes of a ranking that the new release reverses, if the query sorts by something that it does not show.

**Cause.** `Shape::of` in src/upgrade/rehearse/shape.rs keeps the keys of `ORDER BY` only up to the first that is no column of the answer. With none left, `order_or_speed` in judge.rs compares rows of no columns, and gives `Outcome::Same`. The report does not mention the query at all.

**Fix.** If a query may sort by more than it shows, its whole sequence is compared. Where that differs it is asked again with the keys as columns, and if it cannot be written so the status is 2.

**Cost.** A union or a `DISTINCT` with such keys and ties gives 2.

**Test.** `tests/bugs/forks/bug_rehearsal_passes_other_order_by_a_key_that_is_not_shown.py`.
