# Partitions in the order of the data

**The problem.** Shards were ranges of (table, hash of the whole series). So a device's query visited every shard of its table: 51 scans on average on an overloaded fleet. A gateway's
lines went to many shards. And only points a second split a shard, so 30 million meters stayed on one node.

## The order

Only the last of these was built. The others were set aside by reasoning, and have no numbers.

| Option | Against it |
|---|---|
| Ranges of the tag's values | Serial numbers all go to the last shard, and every range in a slot's head would carry two strings |
| Table first, with the tag's column in each bound | A range would explain itself, and a change would be local. But a gateway that writes ten tables still goes to ten shards |
| The tag first, for the whole database | Each small table's query visits every shard. The mix has 80,000 tables for 60,000 devices |
| The tag by name, looked up in the schema | Writers, owners and repairs would need schemas to filter rows, and a new column would change the order |
| **A frozen list of groups of tables, each with its column for the tag** | A table that is made later is cut by hash until the next change |

A group takes the place of its first table, and within it a series lies at half the hash of its value and then half its own hash. So for each table a shard is still one run of 64-bit places, and the segment engine
knows nothing of groups. No groups is the old order, byte for byte. One table a group and one group for all are the second and third options, so the traffic can choose between them.

## Changing over

A part already had a range for which it counts, to keep a merge from showing what one parent had overwritten. That became a *region*: one range for each order that the part has lived through. A new shard starts from the
merge of all the old ones, cut to its own range. Three things did not follow from splits and merges.

| Problem | First guess | Why that is wrong | What is done |
|---|---|---|---|
| The parents have flushed to different places | Replay from the least, since writing again is harmless | A retired deletion's rows come back, and an overwrite may already be trimmed from a later stream | The manifest lists the regions that are ahead, and their rows are passed over |
| The same | Fetch each parent's range from its own place | The writer would count every new shard's rows as fetched, and tell no other owner | Each fetches its own range, and filters |
| The parents are on several streams | Fold them into one first | The busiest database would pass through one writer | The children go to new streams at once. Their routes leave the old streams' ends open, and each writer then ends its generation |

A writer takes no batch of another order than its catalog's, so no slot mixes two and no second rule of order is needed.

## Picking the tag

A site keeps a request together and a device keeps a query to one scan, and no order does both unless queries name the site. So the steward prices each candidate on samples: 1,000 points for each scan, as placement already did,
and half a point for each point that lies apart from its request. **That half is a guess.** An owner does not see where requests end, so it samples pairs of neighbouring rows. A tag with few values always looks as if it kept
requests together, and is charged the chance that two rows share its value.

A change is made once the work that it would have saved has passed its price, as in renting skis before buying them. The price grows with the stored bytes, because settled segments stay in their old order. A database is therefore judged
from a quarter of the load that splits it, when a change costs almost nothing.

## Checks

| Check | Result |
|---|---|
| A model of manifests: 60 histories of 60 writes, flushes, deletions, splits, merges and changes of order | Each series shows its last write after every step |
| `windlass-sim --seed 81000000000 --count 500`: changes of order amid kills, pauses and cuts, and after a raise with no fault | No violation in 98,584 writes and 47,163 queries |

## Figures

Each is one run of a debug build on a crowded machine, so only the counts mean anything.

| What | By hash, or before | Now |
|---|---|---|
| Scans for a device's query on 6 nodes (`tests/clients/time_partitions.py`). The database picked `device` by itself under load, and no request failed | 3.67, with up to 5 shards | 1.02, with 67 |
| A cold sum of one field of 800 million points, before and after a split over 6 nodes. The gain is that of the segments in the order of places | 82 and 494 MB, on 0.6.0 | 74 and 77 MB |
| 30 million meters on three nodes, one reading each | One node, on 0.6.0 | 14 shards: 211, 152 and 132 MB a node. The load's rate alone would also have caused a split |

**A mistake.** Those 67 shards took 1.6 times the CPU a query that the 5 had. On an idle machine, three optimised runs went from 7.7 to 10.9 scans a query to 1.0, but to 96 shards, and from 2.6 to 2.8 ms of CPU
to 5.0 to 7.0, writes included. Scans counted towards a shard's load, but not towards the member's share that it is compared with, so a database with many
queries and few writes was split far too finely. Both now count them. That has not been measured again.

## The way back

It has [an entry of its own](way-back-of-segments.md).
