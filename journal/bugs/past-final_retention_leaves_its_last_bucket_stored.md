# A final retention left the rows of a rollup's last bucket stored

Script: `tests/bugs/past/bug_final_retention_leaves_its_last_bucket_stored.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** With the period lifted at once, the erased text stayed in a segment and in a reel for good.

**Cause.** A bucket is computed whole, and the rest of this one takes overwrites and deletes. So it needed the erased rows.

**Fix.** The retention divides the bucket with a [seam](../seams.md), from level 105. The text is gone within 8 s.

**Cost.** A lowering is refused until a retention has passed the whole bucket.

**Tests.** The script, `final_retention_leaves_the_present_bucket_stored` beside it, and the random model in `crates/shard/tests/shard/restores/erased/figures.rs`. That used to let the last bucket expire before it searched the store.
