# A standby copies cuts, under the primary's own keys

[standby.md](../docs/operate/standby.md) says how to use it, and [failing-over.md](failing-over.md) how it takes over.

## What is copied

| Option | For | Against |
|---|---|---|
| Follow the change feed, and write the rows again | The link carries each row once. The sites share no format | IDs, tokens, rollups and deletions each need a translation. Nothing is consistent across databases. The standby does all the primary's work again |
| Copy the slots, and flush and compact at the standby | No segment crosses | Trims and retired deletions rely on the primary's flushes, so the logs would part. One that was away needs segments after all |
| **Copy what a cut names, under the same keys** | Every feature comes along without code of its own. The first copy, following and catching up are one loop. Taking over is recovery from a crash | Segments cross too, and again after each compaction |

The log is the primary's byte for byte. Checkpoints are copied only at first, and the standby then writes its own.

## The primary keeps nothing for it

A pin would keep a cut's objects while they are copied, and would need a bound and an end for a standby that has died. The [past](../docs/use/past.md)
already keeps replaced segments, within its own bound. Only slots go sooner. A round that finds one gone asks for a newer cut, and keeps the segments
that it has copied. So each round is shorter than the last for as long as the link outruns the load.

## Its nodes agree in one object

They cannot join the log, which is not theirs. A second log for them would bring a second membership. They need only know who runs, who leads
and which cut is shown, so that is all in `site/head`, which changes by compare-and-set. Two leaders copy the same bytes, and only one can name them.

A query reads the head first, as one at a primary reads the log's tail. It then sends its cut along with each scan. A node keeps a replica of each
shard that it is asked for, with a snapshot for each recent stamp, so a query that began earlier is not moved by later slots.

## The lag

A cut is taken after it was asked for. So the standby has every write that was acknowledged before it asked, and it times the lag from there by its own
monotonic clock. No clock of the primary can make the figure too low. That costs about a round trip of accuracy. A node that has just started has
only wall clocks until it hears from a leader that has finished a round.

## First figures

One run of `tools/load/standby.py --nodes 3 --scale 0.1 --seconds 60 --away 20`, with a round trip of 40 ms. It used a debug build, on 24 cores at a load
average of about 90. **That is a tenth of the Brightwater mix, and the full load has not been measured.**

| | Measured | Target |
|---|---|---|
| Lag: median, highest | 1.4 s, 2.2 s | 5 s |
| From starting a standby that was down for 20 s until its lag is under 3 s | 2.1 s | |
| From the order to switch until a write is acknowledged. Writes are held for only the last part of that | 5.3 s | 10 s |
| The same for a promotion, with the load stopped | 0.6 s | 60 s |
| The primary's cores, with the standby and without | 0.58, 0.54 | |
| The standby's cores, and the link | 0.13, 1.6 MB/s | |

`windlass-check sites --acts 1` ran once on the bundled store with 16 faults, and once on MinIO with 12. No read at the standby broke P8.
