# Lookups among millions of series on a cold node

## The problem

[On separate machines](utility-mix-on-separate-machines.md), 1,125 queries a second asked for one of 30 million meters each, half of them for one that nobody had asked for. Every node made about 500 gets of 12 KB a second for minutes.

## The gets of one query

A lookup reads a page of the guide of each set that reaches into its time. Where the meter is, it also reads a page of the segment's guide, a piece of the index, and a page for each column.
The meters are ordered by hash, so each query goes to all three shards, and they had 7 or 8 sets each.

On a new owner that was measured as about 5 gets for each scan, or **15 for a query**, over the mix of cold and recurring meters. That asks 5,600 gets a second of a node that could make 500.

**The number of segments is not the fault.** There were 359, of 2.5 GB, in those 22 sets. The guides lead a lookup to one segment of a set, so it costs by the set.

## What was built

| Change | Reason |
|---|---|
| A segment is fetched whole after one get for each 128 KiB of it, within a minute | A get costs about as much as 128 KiB, so this is never worse than twice the better choice |
| Gets of up to 128 KiB have their own lane to each store process, 48 wide | Thousands of them queued ahead of flushes, and would have queued ahead of the whole fetches |
| A follower's cost includes fetching the shard, up to 512 MiB, twice a minute | Six nodes each read all the meters cold, and again after each merge |
| A database leaves as many places for queries and scans free as it takes | Beside a stuck database, another had 16 places, which is 85 ms of its queries |

## What failed

**The whole fetch first shared the readers' gets,** as the warming after a takeover did. It was so cut into pieces around them, which went to the lane for blocks and queued there.
On separate machines a new owner fetched only 12 to 27 MB a second for its first ten seconds, which is what its 1,000 to 2,200 small gets brought. It now makes gets of its own.

## What it gains

These are single runs on separate machines. The four changes were measured only together.

| | Before | With the four | With gets of its own, and four fetches at once in place of two |
|---|---|---|---|
| Failed queries in calm | 8,356 in 70 s | 0 in 48 s | 0 in 45 s |
| A latest row's p99 in calm, ms | 102,000 | 141 | 91 |
| A new owner fetches, MB a second | 6 | 12 to 27, and later 50 to 76 | Up to 150 |

"Before" had six nodes and the others twelve, with the meters on three in each case.

## What was not built

**Warming a new shard up to its share of the cache.** A node fetches at most 128 MiB of a shard unasked, as before. The batteries' shards have 2 GB after four minutes, and a roll moves each twice, onto links that are the scarcest thing.
Fetching by demand takes only what queries keep missing. It still leaves a moved shard's queries slow for some seconds. Only warming the next owner before the move would end that.
