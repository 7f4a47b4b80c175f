# Seams: erasing a part of a rollup's bucket

`retain --now` promises that the raw rows go and every figure stays. The period nearly always ends within a bucket. The rest of that bucket still takes lines and
deletes, a bucket is computed whole, and a least value cannot be taken out of a figure. So the erased rows were kept: for up to 31 days, or for good once the period was lifted.

## The ways

Only the last was built. The others fail on paper.

| Way | What speaks against it |
|---|---|
| Seal the bucket early | The table refuses lines that have not expired, and final deletes of a part. A bucket that holds the present must wait for its end |
| Take the erased rows out of the figure | It loses figures |
| Replace the erased values by made-up ones with the same figures | It needs no new format. But no integers give a wanted sum, spread, area and falls at once, and six values are fixed by their figures |
| Keep the figure of the erased part beside the whole one, and merge it in | Every reader of stale buckets needs it too, and past states need it just as below |
| **Two rows for the bucket, sealed apart** | See the costs |

A query already merges rows of figures by their times, and each row's offsets count from its own time. So to the engine a seam only changes `bucket_of`, and voids the older
row as a deletion does. No segment has a new form. Once both rows are final, the seam is forgotten, and the readers of 0.8.1 need no change.

## The past

A seam holds for every past state, so all code has one geometry. The other choice was to leave older states their whole figure, and to make the bucket final in a copy. That needs no
computing. But such a copy refuses live lines, and a later final delete in the rest of the bucket would cost it the series' whole figure.

So the figure of the erased part must be kept for each state. A shard that nobody had claimed takes its part of its parents'. Three ways to key it:

| Key | Why not |
|---|---|
| The state's last write and last change, as for states that lagged | Only 256 are kept, and a state that had rolled up was promised its figures always. Each hourly closing would also compute the same rows again |
| The table and the manifest's version, as for cut buckets | 1,800 tables and 1,440 versions a day make 2.6 million reads for each shard |
| **The shard's raw segments in that bucket, and the last deletion in force** | Chosen. An old bucket has one or two such sets |

The scrub leaves a whole figure in the past, and treats its segment as if there were no seam. A restore that began before the retention may still list it.

## What the model found

The model now lifts the period at once, goes on writing, deleting and restoring, and in every third story lowers the level. Each of these passed the script:

| Seed | Fault in the first build |
|---|---|
| 0 | The void was not sorted among the deletes, so a scan counted a row twice |
| 0 | Versions with the same segments and other marks shared an extract, which had only the series that the first had rolled up |
| 5 | A shard that was split keeps its last version under the manifest's key, and had no extract |
| 43 | Two heirs list one segment. Each one's extract had a part of the other's series |
| 107 | The scrub had the fault of seed 5 too, from before seams: a bucket that a delete had cut was reported as incomplete |

One seed also found an older fault. The extract for the entries 49 and 49 has the bytes `11`, so its ID was that of a witness of shard 11, and a restore called a version lost. Extracts' IDs now have a prefix.

## Costs

- No release before this can hold "raw rows gone, rest of the bucket open". So a lowering is refused until a retention has passed the whole bucket, or the rollup is dropped.
  With a period that stays, that takes one width. After a lengthening it costs the raw rows of the rest of that bucket. It then gives up the past from before.
- Each shard computes that bucket once more, and the coordinator once for each set of segments in the past.
- A retention from below level 105 gets no seam.

## An independent test

A model of every figure ran against three real nodes from 0.8.1 through a raise, a retention, a restore, a lowering, 0.8.1 and a second raise. Rollups of 10 s and 30 s took writes, overwrites, deletes, merges and kills throughout.

- A period that is shortened without `--now` makes no seam, neither while it can be undone nor once it has lapsed. The lowering took seconds. Under `--undo-window 0s` every shortening is final, and makes one.
- No figure was wrong, once the model knew that a final delete reaches a later restore.
- The lowering [hung](bugs/past-lowering_waits_for_old_final_deletes.md) once it was no longer refused.
- A restore to a time before the retention has the seam and no period, so it keeps the lowering refused until it is dropped or given one.
- With that fixed, a run whose period was lifted and set again was lowered 504 s after its first retention, and 0.8.1 had every figure. Amid kills every few seconds the refusal lasted about 100 s for a width of 30 s, and a first run of it gave up after 66 s.
