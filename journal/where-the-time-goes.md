# Where the time goes: the whole utility mix

One table for each big change, from the burst scene at full size: 32 million points and 5,000 queries a second, on 6 nodes and 3 store processes, for 10 s of warm-up and 25 s.

```sh
S=$(( $(date +%s) + 40 ))
tools/load/shares.py DIR $((S + 10)) 25 &
windlass-load run --dir DIR --start-at $S --utility --scale 1 --analysts 0 --warm-up 10s --duration 25s --history-interval 6h --audit-every 100 \
  --serve-flags "--memory 12GiB --undo-window 0s --disk-cache 1GiB"
```

The load is offered on a schedule, so it has no phase that machines finish in turn. What finishes is each request, counted from when it was due.
`shares.py` reads each thread's time on a core and in the kernel's queue for one, and the sums of the nodes' timers. The shares of the CPU are from `perf`.

The table for separate machines is [with that run](utility-mix-on-separate-machines.md#where-the-time-goes).

## The limit

| Resource | Counted as | Limit |
|---|---|---|
| Cores | 43 ns a point, 55 µs a request, wake-ups and syncs | 2.5 cores of 32 |
| Disk | Three copies on one disk, which gave three `dd`s with syncs 0.86 GB/s | 29 million points a second at 9.7 bytes a point, and 41 at 7 |
| A write | Two hops on loopback and one synced put | About 2 ms |

So the 35 s of load should end after 35 s, or 39 with the bytes of the first table.

## Before: 0bdd91a8

One run, on a virtual machine of 32 EPYC cores whose host took about 15% of them when that was looked at, a minute later. The build had no profile. No answer was wrong.

| | Measured | Limit |
|---|---|---|
| Points saved a second | 11.8 million, with 384,000 refused attempts | 29 million |
| A write in the burst: typical; slowest 1%; last | 44 s; 60 s; 78 s | 2 ms |
| A device's latest row: the same | 25 s; 34 s; 35 s | 0.3 ms |

| Where, in seconds a second | Least node | Middle | Busiest node | Each store process |
|---|---|---|---|---|
| On a core | 1.2 | 1.5 | 2.8 | 0.6 to 0.75 |
| Ready, but waiting for a core | 2.2 | 2.7 | 4.0 | 0.9 to 1.2 |
| Writes open | 949 | 1,100 | 1,249 | |
| Of those, in the queue for admission | 810 | 955 | 1,124 | |
| Queries open. Most of their time was spent in the load tool, waiting for a place | 43 | 46 | 60 | |
| Slots on their way to the store | 4.0 | 4.9 | 5.7 | |

The disk wrote 0.45 GB/s and was busy for 80% of the time. Of the CPU, 15% sent and received over TCP, 14% flushed and merged, 12% answered queries and 6% wrote the store's log.

**The machines mostly waited.** A write spent 87% of its time at a node in the queue for admission, while 12 of 32 cores worked. Behind that queue were slots, and behind those the disk.

**Why the last were last.**

- Refused writes came back after `Retry-After`, and the cluster never had room to work that backlog off.
- The meters' queries waited 6 to 17 s after each split of their shard, for its pieces to replay millions of series. The batteries' waited 6 s after theirs.
- The two busiest nodes flushed the meters.

**What follows.** Fewer bytes to the disk come first, then a window that holds its goodput at the disk's limit, then the cost of a request.

## After: cd10cc67

With fewer bytes in slots, the new admission and several event loops. Three runs on another virtual machine of 32 EPYC cores, which ran nothing else and has no AVX-512. The store was on its one disk.
The build had no profile, and one table in 400 was audited. No answer was wrong. The cores waited for their host for 20 to 30 s in each run, summed over all 32.

| | First | Second | Third | Limit |
|---|---|---|---|---|
| Million points saved a second, of 32 | 31.6 | 30.8 | 29.0 | 32 |
| Failed attempts | 0 | 2,383 | 5 | 0 |
| Cores of nodes and store | 15.6 | 16.5 | 14.1 | 2.5 |
| A write in the burst: typical; slowest 1%; last | 38 ms; 0.9 s; 1.5 s | 96 ms; 2.5 s; 17 s | 156 ms; 5.6 s; 9.8 s | 2 ms |
| A device's latest row: the same | 18 ms; 0.5 s; 0.7 s | 204 ms; 4.8 s; 5.6 s | 13 ms; 88 ms; 0.4 s | 0.3 ms |
| Bytes a point on one replica's disk | 5.1 | 4.9 | 4.5 | |

| Where, in seconds a second, summed over the processes | First | Second | Third |
|---|---|---|---|
| Nodes on a core; the least and the busiest | 14.1; 1.8 and 2.9 | 14.9; 1.7 and 3.7 | 13.1; 1.7 and 2.7 |
| Of that, on event loops | 10.5 | 10.6 | 10.2 |
| In large bodies and long requests | 1.2 | 2.1 | 1.4 |
| In flushes, merges and large scans | 2.2 | 2.1 | 1.5 |
| Nodes ready, but waiting for a core | 6.6 | 10.7 | 4.2 |
| The store on a core; waiting for one | 1.5; 2.0 | 1.5; 2.3 | 1.1; 1.4 |
| Writes open | 1,002 | 3,435 | 4,756 |
| Of those, in the queue for admission | 3 | 223 | 151 |
| Slots on their way to the store | 21 | 28 | 34 |
| Queries open | 115 | 264 | 71 |
| The disk: GB written; busy | 0.47; 68% | 0.44; 71% | 0.36; 96% |

**The load is nearly carried, and the gates for latency and cores are missed.** Only the first run failed no request. The nodes compute six times what the limit allows, three quarters of it on their loops:
[the request threads](request-threads.md#what-stands-in-the-way-of-8-cores) has that profile. Sending was not sampled apart in these runs.

**Writes wait behind their slots,** and no longer for admission, which has at most 7% of their time. With the store in memory, an undisturbed run of an earlier commit had a write p99 of 72 ms.

**Why the last were last** was not traced. The figures suggest two causes. In the third run the disk was always busy though it wrote least, most slots were open, and only writes were slow.
In the second, one node took 3.7 cores, the nodes waited longest for cores, and queries were slow from the warm-up on. The load tool took 9.4 cores beside them, and was itself late by 0.2, 3.8 and 0.6 s at p99.

## With the profile renewed: a321c0dc

The same scene and kind of machine, with a default release build. The first of three runs was cut off after 125 s with no report; in that round the cores waited 1,193 s for their host.
The others saved 32.2 and 31.1 million points a second, with no failed attempt and no wrong answer, on 14.4 and 13.2 cores. A write's p99 was 46 ms with the disk 60% busy, and 2.0 s with it 79% busy.

## With the first fixes of 0.9.1: bcc3787a

`tools/load/scenes.py traced-burst` now gives these figures. Default release builds of 0.9.0 and of this tree, whose profile was stale, ran in turn on an idle machine of 32 EPYC cores with one disk. No answer was wrong.

| | 0.9.0 | bcc3787a | Limit |
|---|---|---|---|
| Million points saved a second, of 32 | 32.2, 32.2, 32.2 | 27.5, 30.3, 24.6 | 28 by the disk, once its buffer is full |
| Failed attempts | 0, 0, 0 | 27,033; 2,275; 5,289 | 0 |
| Cores of nodes and store | 12.3, 13.7, 14.4 | 11.8, 12.1, 12.1 | 2.5 |
| A write, typical, ms | 283, 25, 23 | 2,114; 134; 803 | 2 |
| Its slowest 1% | 1,630; 95; 74 | 17,957; 2,785; 12,976 | |
| The last | 2,753; 236; 324 | 27,918; 15,073; 28,443 | |
| A latest row, typical, ms | 10.2, 11.0, 10.7 | 9.5, 10.7, 11.1 | 0.3 |
| Its slowest 1% | 163, 56, 56 | 79, 59, 93 | |
| The last | 496; 1,942; 199 | 191, 122, 200 | |

| Where, in seconds a second, summed over the processes | 0.9.0 | bcc3787a |
|---|---|---|
| Nodes on a core | 11.2, 12.0, 12.8 | 10.7, 11.2, 11.3 |
| Of that, on event loops | 7.9, 9.5, 9.8 | 7.7, 8.7, 8.1 |
| In large bodies and long requests | 1.6, 0.7, 0.4 | 1.7, 1.3, 1.4 |
| In flushes, merges and large scans | 1.6, 1.7, 2.4 | 1.1, 1.0, 1.2 |
| Nodes ready, but waiting for a core | 3.5, 2.6, 2.5 | 3.6, 2.6, 3.3 |
| The store on a core | 0.9, 1.6, 1.7 | 0.9, 0.9, 0.9 |
| Writes open | 6,266; 425; 381 | 11,199; 4,078; 9,861 |
| Of those, in the queue for admission | 149, 0, 0 | 3,462; 205; 1,169 |
| Slots on their way to the store | 37, 15, 13 | 34, 37, 35 |
| The disk: GB written | 0.46, 0.47, 0.52 | 0.42, 0.39, 0.39 |
| The disk: busy, % | 98, 69, 65 | 95, 98, 99 |

Sending is inside the loops' time: the kernel has 18% of the nodes' samples. The rest of a profile is queries 21%, a write at its receiver 19%, the allocator 13%, the memtable 7%, the writer 6% and flushes 3 to 11%.

**A wrong guess: that a fix had slowed the store.** This tree was held up by the disk three times, and 0.9.0 once. So the two ran again in the other order, on another such machine. Then 0.9.0 had a write p99 of 8.4, 6.1 and 2.9 s with
3,585, 1,884 and 0 failures, and 718bb817 had 1.8, 4.8 and 5.9 s with 0, 5,390 and 56. Both follow the disk, and neither is better.

**Why the last writes were last: the disk is slower than it looks.** Three `dd`s with direct, synced writes of 2 MiB got 2,894 MB/s there for 3 s, then 378 to 450 for 24 s, and then bursts of up to 1,520. The host buffers writes, and throttles when
its buffer is full. The earlier limit of 0.86 GB/s had measured that buffer. Three copies of the burst need 0.47 to 0.52 GB/s. So a run has a p99 under 100 ms if the buffer lasts, and of seconds if not. [The trace](writes-seconds.md) shows the device itself taking 34 ms for a request of any size.

**A run that the disk holds up takes fewer cores,** since its slots are larger and it saves less. Compare cores only between runs whose disk kept up, or with the store in memory.

**Why the last queries were last** is in [the slowest queries](slowest-queries.md).

## After the round of speed work: e6bf58d9

With [the wider profile and LTO](cold-code.md#a-wider-profile-and-optimising-at-the-link), [wide rows](wide-rows.md), [verdicts without a task and fewer slots](cost-of-a-call.md), [the store's pacing](writes-seconds.md), [the credit](one-credit.md) and
[the gauge](one-gauge.md). The profile was trained before all of those, so it is stale for what they changed. The method is the last section's, with 0.9.0 first in each round. [Performance](../docs/performance.md#writing) has the scenes' figures.

| In the burst | 0.9.0 | e6bf58d9 | Limit |
|---|---|---|---|
| A write, typical, ms | 113, 126, 130 | 631, 41, 342 | 2 |
| The last | 3,949; 10,551; 2,802 | 19,268; 1,147; 20,709 | |
| A latest row, typical, ms | 10.2, 11.0, 12.0 | 7.6, 8.4, 7.6 | 0.3 |
| Its slowest 1% | 54, 67, 180 | 61, 45, 71 | |
| The last | 319; 181; 2,359 | 138, 647, 856 | |
| Nodes on a core, in seconds a second | 11.2, 10.7, 13.2 | 9.9, 10.1, 9.9 | 2.5 with the store |
| Of that, on event loops | 8.0, 7.8, 9.8 | 6.8, 8.1, 7.0 | |
| In large bodies and long requests | 1.4, 1.4, 1.6 | 1.8, 0.9, 1.7 | |
| In flushes, merges and large scans | 1.7, 1.5, 1.7 | 1.0, 0.9, 0.9 | |
| Nodes ready, but waiting for a core | 2.7, 2.5, 4.2 | 3.3, 2.3, 3.4 | |
| The store on a core | 0.9, 0.9, 1.3 | 0.9, 1.3, 1.0 | |
| Writes open | 3,371; 4,183; 3,356 | 9,512; 1,384; 7,233 | |
| Of those, in the queue for admission | 28, 113, 124 | 1,547; 1; 354 | |
| Slots on their way to the store | 34, 34, 39 | 31, 17, 35 | |
| The disk: GB written | 0.42, 0.40, 0.40 | 0.42, 0.48, 0.43 | 0.4 |
| The disk: busy, % | 97, 98, 99 | 99, 81, 99 | |

**The targets for cores are met for the wind fleet,** by the medians and narrowly: 0.85 times through a roll, and 0.76 and 0.79 on 150 nodes. 0.9.0's first roll was unusually dear, and its best run against our worst is 0.93. Most of the roll's gain is the build's.

**Every target of the burst is missed.** The one run whose disk nearly kept up took 11.9 cores, where two such runs of 0.9.0 on another machine took 13.7 and 14.4.

**With the disk full, this tree saved less than 0.9.0 from the same bytes a second,** 28.5 and 29.9 million points against 30.6 to 31.5, and failed more. bcc3787a did too. In the swapped order no such gap showed, and runs of one build differ by more,
so it may be the order. But it is not ruled out, and was not traced. Flushes that go on while slots wait, the credit, and the moment at which a verdict reports a queue are the suspects. A disk with a fixed limit, by `blkio`, would settle it.

**Not measured on this tree:** the step, overload and the catch-up, beyond the runs in the two files on credit and the gauge; and large queries with the new build.

### What stands in the way

| Of | What | The measurement |
|---|---|---|
| The writes' p99, and the failures | One disk for three copies. Only fewer bytes in slots and segments, or more disks, would help | 0.4 GB/s for `dd`, and 0.5 needed |
| 8 cores | A flat profile of cold code: 20,000 requests a second each pass through HTTP, admission, a peer and the store | No function but the allocator, copies and the parser has 1%. Fuller or slower loops save 7 to 11%, and double the queries' p99 ([the attempts](recent-blocks.md)) |
| The queries' p99 | Four hops, each of which waits for a loop or a core, and the racks' catch-up | [The trace](slowest-queries.md) |
