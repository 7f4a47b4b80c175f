# Admitting writes under overload

**Problem.** Only memory bounded how many writes a node took on. Under overload the queues behind it outgrew the clients' 5 s, so most of what
was saved was never acknowledged, was sent again, and was saved again. Probes waited in the same queues, and healthy nodes were evicted.

## The options

| Design | For | Against |
|---|---|---|
| A fixed number of requests at once | A proxy that let in 32 brought the goodput back | It shed small tenants first. No one number suits both a 100-byte and a 10 MiB body, or both a 3 ms and a 150 ms store |
| Shedding by the delay of the run queue | Needs no estimate of capacity | Sees only this node's CPU, and not a slow store, writer or owner. Not built |
| A window that halves when writes are slow | Sees every resource | One stuck shard would close it for every database. Not built |
| **A window of what was lately saved in one target time** | Sees every resource, and widens by itself while writes take less than the target | Needs a target, which is four times the quickest write and at least 100 ms |

Writes wait for the window in a queue for each database, served by start-time fair queueing over bytes. A second window is kept for databases
that have less than their share running, so writes that are stuck behind one shard delay nobody else.

A body is read before it waits, because Telegraf sends it gzipped and chunked, so that its cost is unknown until its last four bytes. Waiting
first would also let a slow sender hold the window. A database whose queue has stood for 3 s is refused before the body is read. Anything shorter
must not shed: a failover looks the same for up to 2.2 s. Release 0.5.0 [reads a body only when its turn is near](neighbours.md).

## What it gained

`windlass-load stress overload --nodes 3 --cores 1`, with the whole cluster on one core of an 8-core virtual machine, 4,000 agents and
parts of 16 to 20 s. Goodput counts only what was acknowledged, found by a query and flushed.

| At three times the capacity | Goodput | Attempts that timed out or got 504 | Time to a 503, p50 | A small tenant's failed requests | Evicted |
|---|---|---|---|---|---|
| Release 0.3.0 | 7% | 8,405 | 4.2 s | 1,116 of 1,600 | 1 |
| Streams and the event loop, with the window held open | 14% | 4,264 | 0.6 s | 1,155 of 1,600 | 0 |
| With the window, two runs | 69%, 52% | 264, 114 | 17 ms, 36 ms | 2 and 30 of 2,000 | 0 |
| The same two runs, at five times | 87%, 70% | 88, 0 | 15 ms, 26 ms | 0 and 13 of 2,000 | 0 |

The collapse is gone, but the targets of 85% and 75% are not met reliably. The capacity that this machine measured moved between 3.5 and 6.4
million points a second, so single figures are rough. With 2,000 agents, five runs at three or five times gave 76% to 140%. The first overload of
a run was usually the worse, although it is the lighter. The likely cause is the memory for some thousands of connections and queued bodies, which
these machines are slow to hand out the first time, but that was not profiled. Each refused body must also still be read.

## A small tenant beside a flood

`windlass-load stress backfill --nodes 3 --cores 6`. Being first in the node's queue was not enough. The flood kept 100 ms of work in the queues
further on, and the small tenant's writes waited there. With the store in memory, after the first two seconds:

| Target | The small tenant's writes, p50 of each second | Their p99 of each second | The backfill, million points a second |
|---|---|---|---|
| 100 ms, and a window of at least 4 MiB | 34 to 129 ms | 80 to 232 ms | 18 |
| 10 ms, and at least 2 MB | 12 to 36 ms | 22 to 155 ms | 24 |

A short target could leave a large node idle, so it is 20 ms only while a small tenant has been seen beside a flood.

Over whole runs the small tenant had no failure, and a p99 of 190 ms where 0.3.0 gave 717. That is still seven times its calm p99, against a target
of two. The backfill ran at 10 to 23 million points a second in different runs, and at 21 on 0.3.0. Beside 600 heavy queries the small tenant's p99
was 165 ms for writes and 193 ms for queries. Much of that seems to be the kernel's scheduler, since a write wakes several threads on cores that are all busy:

| Threads of low priority, beside the heavy queries | Small writes, p50 | Heavy queries answered | Verdict |
|---|---|---|---|
| Nice 5 and 10 | 22 ms | 286 a second | Kept |
| Also `SCHED_BATCH`, with long slices | 21 ms | 284 | No gain |
| Also a slice of 0.3 ms for all other threads | 17 ms | 230 | Within the noise, and no gain on the mix |
| `SCHED_IDLE` | 8 ms, as when calm | 153 | The p99 did not improve, and any other busy process would starve flushes and scans |

## Wrong turns

- The first seconds of a backfill showed a stall of 3 s, which was put down to the node reading 1,000 bodies on its event loop. Moving that off the
  loop changed nothing. It was the load tool, whose small tenant shared threads and connections with the flood.
- Throwing refused bodies away at low priority starved them on a saturated core, and the next request on each connection waited seconds.
  Only bodies of 512 KiB or more go there now.
- Agents that obeyed `Retry-After` offered twice the capacity when five times was asked for. They now also try whenever a new batch falls due.

## A cliff that remains

Past half of its connection slots, 2,048 by default, a node closes each connection after its answer. A single node that was sent 4,000 or 10,000
small requests a second on a machine with no CPU to spare fell behind, its clients opened tens of thousands of connections, and it did not catch up.
The load tool took far more CPU than the node in that state, so it is not known how much of this is the node's.
