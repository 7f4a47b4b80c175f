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
