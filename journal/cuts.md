# Cuts

## The problem

A standby, a restore to a past time and a change feed all need the same two things: a name for a state that the whole cluster really had, and the objects of that
state. Until now slots were trimmed, manifests overwritten and segments deleted within about a minute. Only the last option of each table was built, and the figures
for the others are computed.

## What a cut is

| Option | Why not, or why |
|---|---|
| One member asks every writer how far it has settled | Wrong. A write is acknowledged on a stream that has answered, and the next is sent to one that has not |
| The same in two rounds, holding acknowledgements in between | A round trip to the slowest writer in every second's p99 |
| A time in each slot | The promise would rest on clocks |
| An object with a place for each stream and a version for each shard, as first sketched | 40 kB a second at 425 shards, and one publisher who must hear from every owner |
| **An entry of the catalog, which names every slot that is stamped below it** | A stamp is a read of the tail from after the batch arrived, so it is a causal clock already, and row deletions are ordered by it |

Any entry would do. The record only ends a stamp about once a second, and gives that a time. It costs one put, $17 a month on S3 while writes go on, and
about 100 bytes of a log that is kept for ever: 11 MB a day. Nobody is asked anything until somebody wants to use a cut.

Cuts are 0.75 s apart, since a restore takes the last one *before* its time and must still be within a second of it. The nearest one would be closer, and might hold the very mistake.

## Manifests

| Option | Why not, or why |
|---|---|
| Put each new version under a second key | An idle shard's version must outlast the window, so a listing cannot tell what has expired, and a raise must copy them all |
| **Keep the version that is being replaced, labelled with the owner's sequence** | The state at a cut is the first version whose label is not below it, or else the present one. It expires by its label |

The label is from a catalog that may be stale, and the model shows that this is enough: it only has to cover what the change adds, and to show that the tenure lasts.
Claims and seals keep nothing, so a takeover is no slower.

## Slots

| Option | Why not, or why |
|---|---|
| Hold the floor | The writer's index would have a day of slots |
| Trim, and delete a day later | 17 million keys a day for each stream, in the bundled store's memory, and each starting node lists `wal/` |
| Pack a stream's slots as they are | A restore or a feed of one database reads those of all, and one final delete rewrites them all |
| **Pack each database's rows, ahead of the floor** | One object a minute for each database and stream. Heads and indexes are left out |

A database without rows in a run of slots has no reel for it, so a lost reel would pass for silence. Hence the table of contents for each run.

## Segments

Moving a replaced segment under `past/` would have left sweeps, repairs and backups as they were, and doubled the bytes that compaction writes. So it stays, and gets an empty
marker whose key has its expiry and size. Everything that takes a listing for the truth now subtracts the markers: five places.

## What a day costs

The aim was under a quarter of a month's growth. The Brightwater mix ran at scale 0.1 on three nodes. Over six minutes and 108 million points, reels took 2.85 bytes a
point and flushes 1.50. The rest is computed, since it takes days: each merge but the last leaves about 1.25 more, and a point ends at 1.22.

| Shards | Merges of a point | Bytes a point | Share of 30 days' growth |
|---|---|---|---|
| Flushes of 2.4 MB or more | 2 | 5.6 | 15% |
| The mix at scale 1, by its Zipf sizes and merges of six | 2.7 | 6.5 | 18% |
| The steady week of `planning.rs` | 5.1 | 9.5 | 26% |

So tiny shards just miss the aim. Data that segments compress far better than the log does, such as constants, misses it by more. Keeping only reels would
halve the cost, and make a restore load up to a day of rows again.

## Room

A threshold of free disk fits no two stores. The rule is that the past takes no more than the store has left besides. That has no scale, and reaches zero just as the store fills.

## Wrong guesses

- A stream's writer first said "closed" in the past before it committed that. If the commit is refused and rows follow, a reader would have skipped them. Now only a reader that knows the stream to be closed believes it.
- The janitor first judged scrubbed segments by a catalog from before it listed their stand-ins. A restore that began in between would have lost a segment.
- A bucket that is restored from a backup has the catalog's horizon and none of the past. It would have taken the present manifest for an old one. An empty object now says that the past began in this bucket.
- A restore went by its node's last catalog to tell which slots the writer still indexes. The writer had freed more, said nothing of those, and the copy lacked their rows. The simulation found that at its fifth seed.
- A copy's volume took its summary from its first segment, renumbering included, so its tables were renumbered twice and vanished. The random story of the shard's tests found that, and a manifest's fifth form that could be taken for the fourth.
- An old copy of a manifest from before a rewrite used to be noticed by its missing segments. Once they stayed, it was [believed](bugs/backup-old_manifest_under_the_past.md).
- Only a writer knows that a cut is due, so one that dies leaves its last second to a cut with a later time. **This is not mended.** Taking that later cut for the times in between
  is no better: in a cluster that was idle, those writes may be hours after the time asked for. It takes a time in each slot, or a cut before the first write after a pause.

`models/cuts.pml` has the rules for stamps, versions, reels and the horizon, each with a counterexample. It leaves out loans and scrubbing, which the tests' random stories cover.
