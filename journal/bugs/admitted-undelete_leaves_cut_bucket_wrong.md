# An undelete left wrong figures in a bucket that the delete had cut

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_undelete_leaves_cut_bucket_wrong.py` shows it.

**How it showed.** The bucket kept the figures of the rows that the delete had spared.

**Cause.** For a sealed time the undelete took only the past's figures, of whole buckets.

**Fix.** Buckets that were closed since the delete are computed anew, from the past's raw rows and all that was logged since. See [the
design](../grafts-and-shared-segments.md).

**Cost.** Where the present has anything in those buckets, each shard reads its database's reels since the delete.

**Tests.** The script, with and without `--control`. A random story against a model, in `crates/shard/tests/shard/grafts.rs`.
