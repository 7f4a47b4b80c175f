# Meeting a step in load

## The problem

A tenfold step on one table took 23 to 28 s to spread. The meter needed seconds to believe it, the steward looked every 5 s, and
each round only halved a shard. Splits could not be bolder, because they were for good: a shard that was split by mistake cost
its flushes for ever, and a database stopped at four shards a member, so tables that were loaded in turn stopped spreading.

## What changed

| Change | Why | By itself |
|---|---|---|
| Shards merge after a minute under half of the limit | A wrong split now costs a minute of small flushes | Six tables loaded in turn each spread: the busiest of four nodes has 26 to 39% |
| A rate that holds for three ticks of 250 ms is believed at once, and the owner calls the steward | An agent's one batch in ten seconds fills one or two ticks, so the least of three ignores it | In a test on the paused clock, a table has spread over eight nodes within 1.5 s |
| One entry cuts a shard into up to 64 pieces | Each halving took a survey, a flush and a commit | On six nodes and before splits flushed first, two entries within 0.3 s. Release 0.3.0 took four rounds over 5.6 s |

Pieces are a half of a node's fair share. With whole shares, the restart of one node would double another's load.

Two guesses were wrong. The rate was first taken from all three ticks, but the step begins somewhere inside the first, so it read
low and a second split was needed. And the samples that place the cuts spanned the last 8 MiB, most of it from before the step. In a
test where new devices brought the new load, 700 devices were cut by the hashes of the first 70, and one of eight nodes got over a quarter of
the points. A surge now drops the older samples.

## Whether to flush before a split

On a stream, the pieces of a shard can start from its last flush and follow the stream for their own ranges, so no flush is needed
for safety. We expected that to be quicker than a flush by an owner that is already too busy, and built it first.

But the stream's writer keeps only 4 s of slots in memory. For older ones, every piece gets the parent's whole part of every slot
from the store. A split in two, about 12 s after a flush, made 7,300 gets and held a query for 1.2 s. A minute of slots and twelve pieces
would make over 100,000. Writes do not wait for a flush, so every split now flushes first, and waits 2 s for that at most. To skip
the flush would need slots sorted by series, with an index that lets a piece read its own rows of many slots at once.

## Slow machines

| Option | Verdict |
|---|---|
| Time how long a node takes to apply a point | Differs several times with the shape of the rows, and misses scans and compaction |
| Divide each node's points by its CPU time | Most of that time is parsing for others, which does not move with shards |
| Take load off a node in steps, while its threads run or wait for a core much more than its peers' | Chosen |

The last needs no model of costs. It does nothing below 60% of the cores, so an idle cluster never moves shards for it. Only its
rule has a test; it has not been measured on machines of different speeds.

The weight of an idle shard fell from 1,000 points a second to 250, which is nearer what a flush a minute costs. The larger weight had
left the busiest of 30 lightly loaded nodes at 1.3 times its share.

## What is still missed

With six nodes and the store on six shared cores, a step to 60% of capacity fails no attempt, and the p99 is level again after 2 to 7 s.
But that level is 20 to 45 ms in most runs, where the gate is 15 and release 0.3.0 has 251. A run that never split had 18 ms at best,
so on shared cores the limit is the load itself and not placement. These runs were made before splits flushed first. Three runs since gave 38 and 51 ms on one
table and 22 ms on uneven traffic, which the noise between runs does not tell apart from the earlier ones.
