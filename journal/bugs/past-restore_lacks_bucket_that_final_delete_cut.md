# A restore lacked a bucket that a final delete had cut

Found by an independent tester of the past. `tests/bugs/past/bug_restore_lacks_bucket_that_final_delete_cut.py` shows it.

**How it showed.** After `delete --now` of one row and `retain --now`, the source's rollup counted four rows, and the copy's none.

**Cause.** The delete voids the cut's figures, and the scrub has freed the raw rows from which they would be computed.

**Fix.** The restore takes just those buckets from the source's rollup. Sparing their raw rows in the scrub would be exact, but would keep erased rows for a whole undo window.

**Cost.** Such a bucket has any write or delete that reached it after the restored time. Nothing is left by which to tell.

**Tests.** The script, and `crates/shard/tests/shard/rollups.rs`.

[Figures that the scrub keeps](past-restore_beside_plain_delete_and_final_retention_is_refused.md) have since replaced this fix, and ended its cost.
