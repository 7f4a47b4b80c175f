# An undelete lost a rollup's newest buckets

Found by an independent tester of the past. `tests/bugs/past/bug_undelete_loses_figures_that_were_not_rolled_up.py` shows it.

**How it showed.** The rows had not been rolled up at the delete, and had expired by the undelete.

**Cause.** For a sealed time the undelete took only the past's figures, of whole buckets.

**Fix.** Buckets that were closed since the delete are computed anew, from the past's raw rows and all that was logged since. See [the
design](../grafts-and-shared-segments.md).

**Cost.** Where the present has anything in those buckets, each shard reads its database's reels since the delete.

**Tests.** The script, with and without `--control`. A random story against a model, in `crates/shard/tests/shard/grafts.rs`.
