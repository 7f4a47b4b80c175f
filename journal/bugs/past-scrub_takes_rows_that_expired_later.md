# A scrub destroyed rows that had only expired

- **Found by** an independent tester of the past.
- **It showed** as a restore without 20 rows that an earlier one to the same time had, after `delete --now` on another table.
- **Cause.** For a day after any `retain --now`, each scrub removed all that had expired by then, in every table.
- **Fix.** A final shortening is on record as a fixed bound for its own tables, and the scrub removes nothing else by age. See [the design](../what-is-gone.md).
- **Test.** `past/scrub_takes_rows_that_expired_later`, and the model in `crates/shard/tests/shard/restores/erased.rs`.
