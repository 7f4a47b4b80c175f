# The way back of segments and partitions

**The problem.** Rows 78 to 81 leave things in the bucket that never pass by themselves: segments of format 3, manifests and volumes that name an order by a tag, and the sealed manifests
of former shards. The level can fall only when none is listed. And the cost should be that of what was written since the raise, not that of the history.

## Which comes first

Only the last was built. The others were set aside by reasoning.

| Option | For it | Against it |
|---|---|---|
| Merge a database into one shard, and rewrite there | No ranges of two orders | One node gets the busiest database's writes and all its history |
| Rewrite in the tag's shards, then cut by hash and share the results | Each byte is read once | Format 2 is sorted by key, so every shard would read every page of those in each later scan, for good |
| **Cut by hash, then have each shard rewrite its share** | The result has the shape that 0.7.0 makes by itself | Each shard reads the segments of every old shard that had its tables |

Whether a part must be rewritten is one comparison, `Part::level()` against the catalog's level, and nothing is recorded of how far a shard has come. So a kill, a move, a split and an abandoned lowering need no
code of their own. For that a volume had to say whether anything in it names an order, which is one more extra in row 80.

Routine merges leave such parts alone. They would take up to 8 GiB of sparse sets, and re-sorting reads its input once for each 128 MiB that it holds.

## Former shards' manifests

| Option | Verdict |
|---|---|
| Forget those ancestors | Only a split or a merge can, and each makes new ones. Data from before the raise is still listed through them |
| Delete the manifests | They are what fences a sleeping owner |
| An empty one in their place, as a repair writes | **The first plan, and it loses data.** A sweep with an old catalog takes that ancestor for a living heir, finds that it lists nothing, and deletes its parent's segments. Found by reading, and not reproduced |
| **The same list of segments, without their ranges, marked as a copy** | Every release passes over it when it looks for parents, and such a sweep keeps all that it names |

## Sparing old data

Not renewing format 2 was thought to be enough. Four more things would each have had a lowering rewrite the history.

| What | Now |
|---|---|
| A merge of old sets with new flushes | For 14 days they merge apart |
| A shard of a tag's order puts old parts in a volume, and in time all old volumes in a deeper one. That volume is its own, so it counts for that shard's range alone | For 14 days such a shard leaves them as they are |
| Joining manifests found a shared segment by a binary search for its rank. Behind a volume, ranks are out of order | All the lists are joined at once, and a segment waits until it is the next in each |
| A part that was joined again kept bounds such as "the third to the seventh shard", though it has no rows outside them | Those are dropped |

Joining two lists at a time, by name, was built first. With three ranges the first join can put two segments in the order opposite to the third's. That can still happen across separate merges, if ranks
say nothing of the order. It costs a rewrite and no answer.

With no clock at all, old data would never get format 3's gains, and a tag's shards would list their parents' loose segments for good. The log has no times, so the first owner with old data notes one.
A cluster that began at the new level never writes that note.

## Checks

| Check | Result |
|---|---|
| `partitions::reverting`: twelve lowerings, four of them abandoned, amid overwrites, deletes, splits, merges, moves and kills, with a rollup, and with and without volumes | Every row and figure equals the model's after each step. In the end no object under `shard/` is above level 67 |
| `tests/bugs/backup/bug_no_way_back_from_partitions.py`, with 0.7.0's binary before and after | About 50,000 rows are right after 2,500 requests, and none of those fails before the kills |

Release 0.7.0 was cut with these formats' readers in it, so its `verify` would pass a manifest that had been missed. Both checks therefore read the objects' seals.

## Cost

The figures, which the manual of 0.8.1 has, are single runs. Long series are copied run by run, at about 80 MB for a second of CPU. Meters took 2 to 5 µs a point, where their merges under load take 0.35.
The guess was that a step of 128 MiB needs about one pass. But a pass holds some 300 bytes for a series that is stored in 25, so a set of 2 million needs five or more. That cause is computed, and no
profile was taken. Steps of one segment would need two passes, and routine merges would then write everything once more. That has not been tried.

In that run the meters' nine shards were merged into one half way, since series no longer count below the level of partitions. The rest was then rewritten on one core. So no shards are merged during a lowering.
That has not been measured again.

An idle database has no samples of rows, and the steward would have cut it into one shard. It now takes the old cuts, spread over each group's tables.
