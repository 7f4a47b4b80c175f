# Settlements: a final retention under a rollup

## The problem

`retain --now` erases raw rows from the past too, and keeps a rollup's figures. But a past state has not *stored* all its figures: it computes stale buckets from raw rows. So does an undelete.
0.8.1 kept figures only for buckets that a delete had cut. Three scripts showed what else needs them: a state with rows that were not rolled up, an undelete into a bucket that has a
remainder, and the bucket in which the period ends.

## Options

| Option | Why not |
|---|---|
| Keep the raw rows while any state needs them | That is 0.8.0, and its leak |
| Figures for every cut | With a period shorter than the undo window, each of 115,000 cuts a day has open buckets of all series. That is far more than the rows, and their differences *are* the rows |
| Figures for each version of a manifest, as for cut buckets | A state also has unflushed rows, and once the reels are scrubbed nothing shows that it had |
| Figures at each write, with later deletes applied by the reader | A delete that cuts a bucket needs its rows. An undelete between them is in no reel |
| Split the last bucket at the period's end | It would also free the source's rows sooner. But every state's figures would have to be computed again, and no older release could read them |
| **Figures for each origin, newest first, within a budget** | Chosen |

None of these was built but the last; they fell by the argument given. An earlier attempt at the last bucket is in [its bug's file](bugs/past-final_retention_spares_its_last_bucket.md).

## The rule

The rows stay until a *settlement* is on record. Before that, nothing is special: a copy or an undelete computes from raw rows. A settlement is refused while either is reading, so neither sees one happen.

- A state's freed rows follow from its **origin**: the stamp of the last write among them, and the database's last other change. The key of an extract is a hash of that. So a state that the
  coordinator did not get to finds *nothing*, never something wrong. It then looks whether it lagged at all, and only then says `incomplete`.
- To tell whether it had unflushed rows, the settlement keeps up to 1,024 runs of the slots that had freed rows.
- What an undelete will give is known ahead, since closed buckets take no line and undeletes form a stack.
- A copy is born with the settled buckets sealed. For the last one that passes `closed`, which had been impossible, and so needs no new field: dropping the rollup, a new period and a copy of the copy all
  go by `closed` as before. The first design had a second time for "raw rows are shown from here", which each of those would have had to learn.

The figures of cut buckets stay as they were, since the past that 0.8.1 has scrubbed has only those. They can go when a roll no longer starts there.

## The model

`crates/shard/tests/shard/restores/erased/figures.rs` has two rollups whose widths do not nest, splits, volumes, restores that are then written to, undeletes, and final deletes, periods and drops of a field. It ends with a
namesake's final delete, and reads every segment and reel for erased values. A seed takes about two seconds.

| Run | Outcome |
|---|---|
| At level 94, where a final retention keeps what 0.8.1 did | 8 of 8 seeds fail: 7 at a copy and 1 at an undelete |
| The first 16 seeds with settlements | One failed. A settlement that freed nothing new stored no extracts for undeletes, and their reader took that for a lack |
| The first 100 seeds | One failed, [probably for this cause](bugs/past-copy_lacks_a_segment_after_splits_and_erasures.md) |

A wrong guess on the way: a copy was to list an extract's segments as they are, under a higher rank. But the rank is in a segment's key, so they are stored once more.

## Going back

0.8.1 would take a settled last bucket for whole. A lowering therefore gives up the past from before the last settlement, and first waits for any delete there that can still be taken back. To refuse the lowering for an
undo window after each final retention was weighed, and seemed worse in an emergency. To move the expiry to the bucket's end would make 0.8.1's copies lack rows in silence.

## What is left

- In the source, the erased rows of the last bucket stayed stored until all of that bucket had expired. [Seams](seams.md) have ended that.
- A copy that is restored before the settlement has the rows, hidden, until its own rollup has taken over.
