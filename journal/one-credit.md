# One credit for each sender and home

**Problem.** A home of 0.05 cores that was sent 2,000 small writes a second acknowledged 0 to 190 of them, and half got 504. The queue lay in its sockets.
A write that timed out freed its place in [the window](a-window-for-each-home.md), and only a queue for slots narrowed that. So the home worked for clients that had gone.

## The options

| Design | For | Against |
|---|---|---|
| A fixed credit: a quarter second of the home's work, divided by the members | No feedback | A sender does not know the home's cores or link, and S3's latency would use the credit up. It is only the first size |
| Late answers narrow it | No message; sees links too | A slow store or a wait for columns looks the same, and the credit would fall to one request. Not built |
| The home reports its lag, or how long it held the batch | Exact for cores | Needs a level, and one stall narrows it just when a backlog waits. Not built |
| Each database may always have one on its way | No write waits for another's columns | With 400 databases and 150 senders that is no bound. Not built |
| The home drops a batch by its age | Spares the parsing | Needs a clock for each link, and the bytes have cost most of the work by then. Not built |
| **A late answer narrows it if a ping is slow too, and a quick ping widens it for those who wait** | A ping waits for the link and the cores, and for nothing else. Every release answers it | One more call, at most four a second to each late home |

That deletes the home's queue for text, the repeated offers and the door's suspensions. The same home now acknowledges 601 writes a second, and none gets 504.

Scans take no credit: a cold one is slow by nature, and would hold that of writes. Those that an owner has refused as `Busy` now try one at a time, every 10 ms for a shard, where each tried by itself.

## Where cores are short

**Neither goal was reached.** These are optimised builds without a profile, side by side on cores of their own, with the host's compilers paused. "Before" is the commit before the credit.

| Scene | Figure | Before | Late at 250 ms, a ping at 50 | Other times |
|---|---|---|---|---|
| `overload` | A small tenant's write p99, ms | 872, 532 | 647, 930 | 100 and 20: 733, 1,139. 500 and 50: 1,130, 1,004 |
| | Its query p99, ms | 864, 647 | 506, 1,130 | 285, 590. 676, 770 |
| | Goodput, % | 85, 68 | 88, 78 | 71, 61. 90, 83 |
| `tight-step`, one run | Saved, %; 504s a second | 55; 88 | 50; 42 | 1,000 and 100: 63; 55 |

Three changes followed from these runs, and **were not measured**:

- Shorter times helped the small tenant's queries and not its writes. All of that scene's rows are old, so its writes were backlog like the flood's, and waited for the flood's answers. Small backlog now waits for no large one.
- With the shorter times 21 and 42 attempts got 504. A likely cause is that a body for two homes had one piece saved, and the other held back for its last second. That piece is now sent.
- Pings were about a fifth of the step's calls to writers. A batch that went alone now causes none.

[Shorter times only beside a small tenant](../experiments/giving-way/README.md) were written, and left out for want of a measurement.

The step lacks cores on every node, and its profile is flat. Inflating, cutting and compressing bodies for several homes take about a tenth. It puts 700 slots a second for 1,000 saved writes, over 50 streams,
and each slot also reads the tail and keeps a spare. Fewer streams or longer slots are the leads, and no queue is.

## New schema

| 30 nodes with links of 100 Mbit/s make 12,000 tables | Sent in all, MB | By the busiest | Other writes that failed |
|---|---|---|---|
| A credit for wishes, a narrower tree, and a pause after each large entry | 799, unfinished | 172, a relay | 78 of 861; 88 of 601 |
| And relays leave a large entry to its pushes | 452, in 10 s | 73, the coordinator | 0 of 601; the slowest took 0.3 s |

The guess was that the coordinator's pushes filled the links. The relays sent more: a member's reads of the tail overlap, and each got a copy of all that it lacked.
