# Taking over is one entry

That entry evicts all members, ends each stream's generation at the cut, and begins a new past. The standby's nodes then join as after a crash of
all nodes, which is the best tested path that there is.

## Copies that land late

A paused node may store an object of the old history after the promotion. No fence reaches it, so such a copy must be harmless.

| Object | Why it is |
|---|---|
| An entry | It waits under a random key until its cut is named in the head |
| A slot, or anything of a new database, shard or stream | The head records the highest IDs and generations before they are copied, and the promotion passes over them |
| A segment | Its key has a random part, and no manifest lists it |
| A manifest | Copies have keys of their own. The real ones are put by compare-and-set |

## A switch is decided in the primary's log

The primary *yields* by an entry, after which no slot is cut. The standby copies that, and asks it to hand over. If the standby wrote the promotion
itself, a primary that heard nothing could never safely take writes again. So the primary commits the promotion, or else any member ends the yield
after 7 s, and the log puts those two in order. Both sites then have the same log, and the old primary is a standby without copying anything.

The standby also fetches the last six minutes' reels, most of them before the yield. So a feed's cursor goes on there.

## Stranded rows

After a promotion the two sites give out IDs apart, so rows cross by their names. The old site's own feed has them, from a cursor at the fork.

| Option | Against |
|---|---|
| Write them again | They would replace later writes, and bring back deleted rows |
| Graft them beneath the later parts, as `undelete` does | It needs the same IDs, and a past that reaches back to the fork with its segments |
| **Write only the points that the new primary's feed has not touched since the fork** | It reads that feed once for each 16 MiB of lines |

A write may still come between that reading and the merge. Streams' writers already refuse a late batch that shares a point with a later one and that
nobody waits for. The merge sends its rows as such a batch, dated at its cursor, and reads on if it is refused.

Deletions, drops and revocations are only listed. Each would destroy something at the new primary that its author never saw.

## Still open

- Markers of the past are not copied. After a promotion, the segments that a restore wrote may stay until their source is dropped.
- A reel that a scrub has rewritten is not copied again if the standby still has it.
- The simulation and the models have no second site.
