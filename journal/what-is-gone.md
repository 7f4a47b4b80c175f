# What is gone from the past

The feed, a restore, the scrub and repair each worked out which old rows were erased, and fifteen scripts showed where they differed. The worst guess was shared: a final
shortening was one mark for a database, and meant "apply the present periods, as of now". That bound moves, and reaches every table.

## A shortening is a fixed bound

`FinalExpiry` records its entry, its tables and the time before which it erased. `Erased` answers for the feed and the scrub, and a copy gets the same bounds as expiries.

| Option | What is against it |
|---|---|
| A mark for each table | It still takes what expires later |
| Copying the source's present closed times | Under rollups it takes what expires later |
| Always reading the bound from the log | A replay of the catalog for each shortening, and under a rollup the record may have no time. It is done only for entries of 0.8.0, once |

## A copy borrows no erased rows

| Option | What is against it |
|---|---|
| The copy inherits the erasure, and is scrubbed in turn | It never rewrites a segment for a table that it does not have: one that was dropped, or left out by `--table` |
| **The restore rewrites such segments first** | It is slower until the scrub has finished, and reads the root of each older segment for a window after an erasure |

## The feed goes by the log

Every delete after a cursor is among the entries that the feed reads anyway. So it needs no record that a delete has become final: all are, unless they lie within the horizon and
their window, or were taken back. It waits 5 s longer than `undelete` does, so that a row is not skipped which a node with a slower clock brings back.

## Left as it is

- Under a rollup, a restore from before a final shortening lacks the figures of scrubbed rows that had not been rolled up. Keeping those rows would break `--now`.
