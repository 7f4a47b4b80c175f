# Sort after a window does not spill

Found by an independent tester of 0.9.0.

**How it showed.** Sorting the result of a window that has no `PARTITION BY` gets 400 with DataFusion's words, and does not spill.

**Cause.** Not the size of the batch, as the tester had inferred: the guard before a sort already cuts and copies it. DataFusion's window keeps its input batches and a joined copy of them until its last row is taken, which left the sort no room.

**Fix.** A window of numbers or times that needs all its rows holds only the columns that its functions read. The rows wait in a file, and get their results a batch at a time (`general/runs/whole.rs`).

**Cost.** None that could be measured: 0.29 to 0.33 s became 0.28 to 0.30 s for `percent_rank` (CPU of debug builds over a million rows, three runs each against 0.9.0). The columns that it reads must still fit, and a function of texts runs as before.

**Test.** `tests/bugs/divided/bug_sort_after_a_window_does_not_spill.py`. `tests/clients/test_thresholds.py` compares such queries with DuckDB past the thresholds.
