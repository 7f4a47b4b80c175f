# Sort after a window does not spill

Found by an independent tester of 0.9.0.

**How it showed.** Sorting the result of a window that has no `PARTITION BY` gets 400 with DataFusion's words, and does not spill.

**Cause, as the tester read it.** `WindowAggExec` hands on all its rows as one batch, and so does `sorted` in crates/sql/src/general/runs/sort.rs for short runs. A sort above must reserve a whole batch at once from the pool of general/spill.rs, which is a third of the query's memory over the operators that share it. It holds nothing that it could spill, so it fails. That the batch is the cause is inferred from the message: "with 0.0 B already allocated".

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_sort_after_a_window_does_not_spill.py`.
