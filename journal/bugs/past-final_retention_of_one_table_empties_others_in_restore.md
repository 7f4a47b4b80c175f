# One table's final retention emptied others in a restore

- **Found by** an independent tester of the past.
- **It showed** as a copy without the rows of two tables that nobody had erased.
- **Cause.** One mark for the database made the copy take all present periods, as of now.
- **Fix.** A copy takes the cut's periods, and the bounds of later final shortenings. See [the design](../what-is-gone.md).
- **Test.** `past/final_retention_of_one_table_empties_others_in_restore`, and the model in `crates/shard/tests/shard/restores/erased.rs`.
