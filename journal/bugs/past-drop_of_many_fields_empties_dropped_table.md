# A drop of many fields emptied a dropped table of the same name

- **Found by** an independent tester of the past. No release had it.
- **It showed** without `--now`, if the drop was final only for its size. The undrop of the earlier table then lacked those fields, and the rows that had no others.
- **Cause.** The coordinator repeats every final drop in the table's namesakes, and could not tell one that was meant to erase.
- **Fix.** The hint `OnlyTable`, which the asking node puts before such a drop. Reaching the namesakes with the whole pattern was weighed, but nobody had asked for that erasure.
- **Cost.** None. A node of 0.8.0 sends no hint, but its own release judges its orders.
- **Test.** `tests/bugs/past/bug_drop_of_many_fields_empties_dropped_table.py`.
