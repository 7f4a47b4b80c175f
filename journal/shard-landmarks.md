# Knowing an old manifest for good

A store can put back an old copy of one object. For a manifest, the catalog's note of the last flush gives that away, but a merge, a purge, an undelete and a restore
change no place in a stream. 0.8.1 knew those by two witnesses in the past: the markers of replaced segments, and a version that was kept once more after the change. Both
expire with the undo window. After that an old copy undid an undelete, or showed a copy's erased rows, and `verify` passed.

## Options

| Way | What stands against it |
|---|---|
| Never let those kept manifests expire | They list the shared segment, which would then keep the source's erased rows in the bucket for good |
| Note the manifest's counter in the catalog | The catalog is copied. A backup's pin would have to hold the note back, and a standby's manifests are from another moment than its catalog. A repair starts the counter anew and commits nothing |
| Flush nothing after the change, and note that place | The stream may have had no slot since |
| A lasting marker for each shared segment that a copy lets go | One more witness, and none for an undelete. They would pile up |
| **A landmark for each shard** | Chosen |

Only the last was built. A landmark speaks of its own bucket alone, and is put after what it names, so no copy needs to know of it.

## The rule

The landmark has the manifest's claim, its counter and the hash of its parts. A manifest is an old copy if its claim and counter are lower and its parts are others.

- **The claim comes first,** since a repair starts the counter anew. The next claim has a later epoch, so an owner's put is never held back by a higher counter.
- **The parts count,** since every takeover raises the claim. Without them, no backup from before a restart could mend a lost manifest.
- **A repair that puts a manifest deletes the landmark afterwards.** At first it kept it for a backup's copy, but that gets a new counter too, and two tests of the repair found it condemned. If it dies in between, the manifest still counts as damaged, and the next run mends it. One that gives up
  the log's end deletes them all, since epochs and IDs are then given out again.
- **It counts only within an era:** the last lowering and the site's term. So a lowering has nothing to undo, and whatever 0.8.1's repair does meanwhile is not condemned after the next raise.
- **It is put after each claim and each raise too.** That closes the moment between a manifest and its landmark, and notes the manifests of earlier releases.

A wrong guess: that a claim need not put it if the parts are the same. A flush and a purge of just those rows lead back to the same parts, and the copy from between them would pass.

They lie under `cluster/shards/` and not with the other landmarks, since every stream's writer and every patrol lists those.

## Cost

These are counts of requests, by reading. Nothing was timed.

| | 0.8.1 | Now |
|---|---|---|
| A takeover, before it serves | The manifest and two listings at once, then a listing for each ancestor that wrote a part | The manifest and two gets at once |
| A takeover, about a second later | | Two gets and a put |
| A merge, a purge, a rollup | For a shared segment, a version | Two gets and a put |
| A flush, a write, a query | | Nothing |

The old witnesses are still read for a shard that has no landmark, as during a roll from 0.8.1, and the extra version is kept only below the level. Both can go once no roll starts there.

## What is left

A store that puts back a manifest together with its landmark is believed. So is an old copy that arrives after an owner has died between the two puts, and before its successor's.
