# A final retention leaves the rows of a rollup's last bucket stored

- **Reproduced** by `tests/bugs/past/bug_final_retention_leaves_its_last_bucket_stored.py`. With the period lifted at once, the erased text stays in a segment and in a reel. In the control it is gone within 7 s.
- **No fix has been built.** What follows is read from the code. A fix exists, so this is no proof against one.
- **Cause.** A bucket is always computed whole, and the rest of this one takes overwrites and deletes. A least value cannot be taken out of a figure, so the erased rows are needed until the bucket is final.

| Way | What it takes | What speaks against it |
|---|---|---|
| Seal the bucket early, as a copy is born | A time between `closed` and `sealed` in the source, so that the bucket is frozen before its shards roll it up | The table refuses lines that have not expired. A bucket that holds the present must still wait for its end. A lowering is refused while a rollup is sealed early, which after a lengthening is for good. The test of the lowering in `restores/erased/figures.rs` shows the first and the last on a copy |
| Take the erased rows out of the figure | A final delete of that part | It loses the figures, which the retention promises to keep |
| **Give the bucket an edge at the period's end** | Two rows of figures: a final one before the edge, and one after it that follows the raw rows. A query already merges the figures of several buckets | `RollupRules` and all that computes a bucket from its width must go by edges. Each past state's figure of that bucket must be split or recognised as whole, and a lowering must merge the two |

Only the last keeps every promise. It is a new form of rollup, under a level of its own.

Until then, a period that ends on a bucket's edge leaves nothing. So does one that is kept until the whole bucket has expired.
