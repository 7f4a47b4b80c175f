# A restore showed rows that a final retention had erased under a rollup

- **Found by** an independent tester of the past.
- **It showed** once the period had been lengthened again.
- **Cause.** Under a rollup a longer period leaves a closed time and no expiry, and the copy took the cut's rollups.
- **Fix.** The shortening's bound closes the copy's rollups too. See [the design](../what-is-gone.md).
- **Test.** `past/restore_shows_rows_of_final_retention_under_rollup`, and the model in `crates/shard/tests/shard/restores/erased.rs`.
