# Why the slowest device queries are slowest

**Problem.** A device query's p99 was 50 to 220 ms in the utility mix, where the target is 25, and did not move with the cores. In the Brightwater mix it was 7 to 8, for a target of 5.
The suspects were cold meters, and a scan's wait for the apply in progress.

**Method.** [Marks](../experiments/query-trace/README.md) at each stage, joined across the nodes, with `perf` beside them. The utility ran at half its size on 3 nodes, so that each is as busy
as one of six under the whole, on 16 cores of a virtual machine whose other 16 ran compilers. The store was in memory, and no build had a profile. **The whole mix was not traced.**

## The utility

One run of 24 s, with [the cheaper wide row](wide-rows.md) and nothing else. Its client saw a p99 of 47 ms, so it has the fault. These are mean milliseconds inside the nodes, on the way of what came last.

| | Bind and send | To the owner | Catch-up: its own; waits for others | Indexes and pages | Back | The tail, beyond all that | Planning again |
|---|---|---|---|---|---|---|---|
| All: p50 5.7 | 0.06 | 1.5 | 0.4; 0.9 | 0.35 | 1.3 | 2.7 | 0.1 |
| The slowest 1%: from 40 | 0.07 | 9.1 | 2.4; 25 | 11.5 | 6.5 | 16 | 5.6 |

| Cause | How it showed | Outcome |
|---|---|---|
| First touches of huge pages, on the event loops | The p99 of a second was 10 to 29 ms, but 133 and 151 in the two after shards had moved. All fleets and nodes were slow at once, in all stages. The loops were in the kernel's clearing of pages, under a memtable's growth and a put's body, for 6 to 18 ms at a time | With `MIMALLOC_ALLOW_THP=0` there were 0.4 stalls a second for 1.6, and the p99 was 37 ms, in one run. A node that answers many queries now takes no huge pages |
| The read of the log's tail | It took 3 ms on one node and 5 to 6 on the others, and under 1 without the beat. A loop that rests to [the beat](request-threads.md#the-beat) does not hear the other loops. The task that reads had a loop by lot, and the channels to the store are on the first | That task stays on the first loop |
| The racks' catch-up | Their p99 is 1.4 to 2.7 times the other fleets'. One shard applies 7,500 rows a second at 20 µs each, and gives up the loop after each slot of 16 or more. When a loop is slow, 1 MB was seen to take 50 ms | Open. See below |
| Splits and moves | Scans of the shard waited up to 270 ms, and 750 just after the preload, for its new tenure to replay | Left to [following first](follow-first.md) |

Keeping the tail on the first loop was timed on 2 nodes at 0.27 of the mix, side by side on 8 cores each, in three rounds. The second build also has the shortcut for scans of one page.

| | Before | After |
|---|---|---|
| Inside the nodes: p50; p99, ms | 5.1, 7.3, 4.6; 13.9, 105, 12.2 | 4.1, 4.7, 4.3; 8.9, 15.9, 11.6 |
| The client's p99 | 17.4, 125, 15.5 | 11.5, 19.8, 15.0 |

The 105 was a catch-up of the racks, and not the tail. In the third round the gain is within the noise, as it must be where the lot already gives the first loop.
Two further rounds are left out: they had four clusters at once on a machine that was short of memory and cores, and in each a cluster collapsed, whatever its build.
At half the mix the tail's part of the mean fell from 2.7 to 1.6 ms, and the client's p99 was 37 ms, in one run that still had huge pages.

## Wrong guesses

**Cold meters.** A meter's latest row spends 0.6 to 1.2 ms on indexes, and in calm seconds has the same p99 as a home's, 11.5 ms for 10.2. Its shards are placed by the device's tag, so each query is one scan.
Indexes and pages do lead its own slowest 1%: with 7 ms in calm, and with 37 in a run in which shards moved. There the homes' took 28, so that is probably a new owner's cold cache.

**That a waiting scan should hurry the apply.** An apply yields after each 64 KiB, even after its last slot, and keeps the shard's turn meanwhile. A [patch](../experiments/query-trace/hurried-apply.patch)
let it go on for a millisecond while queries wait. Each pair ran side by side.

| Load | Mean wait for the turn and for applies, ms: without; with | The client's p99: without; with |
|---|---|---|
| 0.27 of the mix | 0.42, 0.57, 0.79, 0.51; 0.23, 0.27, 0.41, 0.37 | 11.5, 15.0, 19.8, 15.0; 12.7, 13.0, 24.1, 23.9 |
| 0.21, on one loop a node | 0.43, 0.98, 0.72; 1.52, 1.46, 0.47 | 14.8, 44, 25; 77, 63, 34 |
| Half of the racks and phasors, beside compilers | 1.34, 0.96, 1.12, 1.44; 0.47, 0.57, 0.46, 0.67 | 18.9, 17.8, 16.9, 19.7; 14.6, 20.7, 14.5, 20.7 |

Unless the loop is full it halves its own stage, but the client's p99 was better in three pairs of eleven. The tail is read meanwhile, and hides a short wait. On a full loop the time is only taken from other queries' hops. It was taken back.

## The Brightwater mix

One run of 20 s on 6 nodes and 8 cores. The client saw a p50 of 1.5 ms and a p99 of 8.0.

| Device queries, inside the nodes | Bind | To the owner | To the writer and back | Waits for others | Indexes and pages | Back | The tail | Planning again |
|---|---|---|---|---|---|---|---|---|
| Latest rows: p50 0.9 | 0.12 | 0.23 | 0.31 | 0.04 | 0.12 | 0.19 | 0.06 | 0.01 |
| Their slowest 1%: from 6.1 | 0.6 | 2.0 | 3.0 | 0.9 | 0.6 | 2.3 | 1.5 | 1.3 |

No stage leads. Six nodes have one stream, so a query makes four hops between nodes, and each has a p99 of 1.1 to 3 ms. It meets a loop that is busy, for a fifth to over a third of the time, or one that waits for a core.
The loops' runs of 3 ms and more are mostly writes of under 512 KiB, which are parsed there. **Nothing here moved this p99.**

## What stands in the way

- The beat. A query crosses a resting loop at least three times, so its median stays at 4 to 6 ms, and one slow loop is felt by all.
- The racks' slow seconds were the 16th and the 22nd. A block makes a tile of each 16 rows and grows by halves, and all racks do so in the same second. That this is the cause is a guess.
- Brightwater's 5 ms needs shorter polls for writes, or fewer hops. [Referring to the writer](pushed-rows.md#referring-queries-in-a-small-cluster) has as many.
