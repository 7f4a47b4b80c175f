# What gives way on 150 small machines

## The problem

The customer's fleet must take a tenfold step, and an upgrade under a storm. One machine with many processes had passed both. On 150 one-core machines a
message also pays for a tunnel on the same core, so a node that shows a quarter of a core is full. That makes the fleet a good place to see what grows with the cluster.

## The step

Counters of all nodes over 25 s, from 35 s after the step, on a build of `d6a3247`. The larger mix has more devices and new columns, and the same 500 queries a second.

| A second | 3 million points | 12 million | 30 million offered |
|---|---|---|---|
| Points saved, millions | 3 | 12 | 14 |
| Cores of the nodes | 5.5 to 6.0 | 12.8 | 37, which is all that they have |
| Streams; shards | | 51; 472 | 197; 764 |
| Puts of slots | | 2,343 | 4,832 |
| Scans, for 500 queries | | 1,104 | 25,561 |
| Schema loads | about 5,000 | 14,493 | 22,496 |
| Slots read back from the store, MB | | | 107 |

The store was not the limit: the one store process that was looked at, in a first run without history, used 0.65 of its 4 cores. The guess had been that bytes would bind first, at the writers. They do, for about five seconds.
After that the remedies are the load:

1. Full writers divide their streams, until there are more streams than nodes. Each receiver then sends small batches to all of them, and each makes its own puts.
2. Hot tables split by the hash of the series. A query that names a device but not all of its tags goes to every shard of the table, and the mean was 51 scans for a query.
3. Owners fall behind their writers' caches, and read slots from the store.

The order is inferred from these counters, and was not traced. Nothing in the dividing or splitting asks whether any machine has room, so at 2.5 times the load the fleet spends three times the CPU and
saves a sixth more. No node was evicted in those 25 s, and no wrong answer was seen, but the run was stopped before its audit.

## What would limit 1,000 nodes

By the same counters, and not measured: every receiver talks to every writer, one coordinator judges all new columns, and a node loads the schema of every table that it parses.
[Referrals](referrals.md) remove the last for small requests only.

## What to try next

| Design | Would remove | Would cost |
|---|---|---|
| Divide and split only towards a member that has room, and refuse the rest early | 1 and 2, under overload | Finding out who has room, when the process's own CPU time does not show it |
| Split a hot table by one tag that queries name | Most of 2 | A new kind of shard range |
| Refer large bodies by table, to an owner and not to the writer | The schema loads | A hop for the text, which is four times the size of its rows |

None was built.

## With S3's latency

A new fleet that got the whole mix failed 2,514 attempts in 20 s and ended with 35 streams, where four had stood. They share the puts of four as designed, 61 a second,
so each waits longer, and the p99 is 330 to 370 ms. Sixty processes on one machine, where a writer can take far more, gave 221 ms.
