# An undelete lost a whole bucket that a final delete had cut

Found by an independent tester of the past and the feed. `tests/bugs/past/bug_undelete_loses_bucket_that_final_delete_cut.py` shows it.

**How it showed.** After a mistaken delete, a final delete of part of a bucket and `retain --now`, the undelete succeeded without that bucket. 0.8.0 has it too.

**Cause.** The final delete voids the past's figures, and the raw rows were erased.

**Fix.** An undelete takes [the figures that the scrub has kept](past-restore_beside_plain_delete_and_final_retention_is_refused.md), as a restore does. It also puts those of the buckets that its own delete had cut beneath the present's.

**Tests.** The script, and the story of cut buckets in `crates/shard/tests/shard/rollups.rs`.
