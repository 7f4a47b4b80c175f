# A restore without its rollup showed expired rows

- **Found by** an independent tester of the past.
- **It showed** when the rollup had been dropped.
- **Cause.** Only the rollup's closed time hid them, and the copy left the rollup out.
- **Fix.** The closed times of a rollup that is not copied become expiries of the copy.
- **Test.** `past/restore_without_its_rollup_shows_expired_rows`, and the model in `crates/shard/tests/shard/restores/erased.rs`.
