# A copy of one table kept the erased rows of others

- **Found by** an independent tester of the past.
- **It showed** as an erased name in a shared segment, for good.
- **Cause.** The copy borrowed whole segments, and saw no erasure in its own tables.
- **Fix.** Once a lender has erased anything, the copy rewrites the shared segments that have tables which it lacks, and its past is scrubbed of them. Those are then
  shared no longer.
- **Test.** `past/copy_of_one_table_keeps_erased_rows_of_others`.
