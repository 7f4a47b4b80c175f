# Seed 462861076: a lagging consumer gets 410 after a full store

The history checker reported a breach of P9 with this seed on 13 nodes, in one run of 0.8.1. The same seed had passed in another. The question was whether the store was short of space then, since `docs/feed.md` lets that end a cursor.

## What was run

The true 0.8.1 on 3 nodes, with that seed, and each of the two faults twice among planned restarts.

| Fault | Young cursors that got 410 | `the past has been shortened` in the logs |
|---|---|---|
| `full-disk`: one disk of three | 0 | Not looked at, since the run passed |
| `all-disks-full` | 4, the lagging one of each database | 7 times within 4 s: to 24 s, then 8, 5, 1 and 0. The first 410 came 1 s after the first |

So it was short of space, and did what the manual says. P9 holds: the feed failed, and did not skip. The lagging consumer comes back every 25 s and the disks are full for 15, which is why the same seed can pass.
The judge of restores already knew that a full store gives up the past. The judge of feeds did not.

## Options

| Option | Verdict |
|---|---|
| Never shorten the past below the feed's five minutes | It breaks the other promise, that the past is gone before a write is refused. At 30 million points a second, five minutes are 26 GB |
| Excuse every 410 while any disk may be full, as for restores | Looser than it need be: one full disk of three must end no cursor |
| **Excuse a 410 only if every disk was full, and a node logged a shortening for lack of disk in that time** | Chosen |

A cursor that has caught up since then must work again. If no node logged a shortening, each 410 of that time is still a breach.

The same change takes away the judge's other excuse, the lowering: one to 0.8.1 keeps the feed, so no cursor may end in it.
