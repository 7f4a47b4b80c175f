# When to put a WAL object

**Problem.** Three targets pull apart. One client writing line by line wants 5 ms, so a put for each line. The mix
wants the fewest puts that keep p99 under 100 ms, since each costs CPU in four processes. And 150 nodes on S3 can
afford about two puts a second each.

## The policies

`experiments/wal-policy` runs the product's policy and four rivals as a queue in virtual time, so the figures have no
noise from the machine. Cells are puts a second, then p50 and p99 in ms, for a put of 2.5 ms and a tail read of 0.5 ms.

| Policy | 1 client | 16 clients | 200 requests a second |
|---|---|---|---|
| Put at once | 282, 3.0, 4.4 | 2,007, 3.7, 5.6 | 199, 3.2, 4.5 |
| Group commit: one put at a time | 282, 3.0, 4.4 | 328, 5.2, 7.5 | 172, 3.8, 7.3 |
| A 40 ms tick | 25, 39.5, 41.7 | 25, 38.8, 41.2 | 25, 23.1, 42.9 |
| At once if idle, else 40 ms apart | 25, 39.6, 41.8 | 25, 38.8, 41.3 | 25, 23.0, 42.9 |
| **The same, unless the last put's writers are all back** | 282, 3.0, 4.4 | 198, 3.8, 5.6 | 28, 20.0, 43.0 |

The obvious rule, "an idle node flushes at once, a busy one batches", is the fourth row, and it fails the lone
client: a client that waits for each answer keeps the node busy. Group commit barely batches on a fast store. What tells
the two kinds of traffic apart is silence. If nobody wrote while a put ran, its writers may be everybody, and when as many
have come back there is nobody to wait for. Random traffic fools that rule now and then, which costs 12% more puts.

## The bill

With a put of 50 ms, a get of 15 ms and 10 requests a second at each of 150 nodes, counting one put and one get an object:

| Budget, puts a second | p50 ms | p99 ms | $ a month |
|---|---|---|---|
| None | 72 | 121 | 19,781 |
| 4 | 182 | 324 | 8,398 |
| 2.5 | 260 | 467 | 5,249 |
| 1.9 | 327 | 592 | 3,989 |
| **1.7** | 360 | 654 | 3,569 |
| 1.5 | 390 | 730 | 3,149 |
| 1 | 566 | 1,056 | 2,100 |

The gates are 750 ms and $5,000 for all requests. 1.7 leaves 100 ms for the rest of the path and $1,400 for flushes,
compaction, the catalog and queries.

## Knowing which store it is

No one default suits both stores, and a wrong one costs either $16,000 a month or a sixfold miss of the latency gate.

| Option | Verdict |
|---|---|
| A flag | Kept as the override. As the only way, its default is wrong for somebody |
| One budget for the cluster, divided by its size | Right for S3 at any size, but throttles a large cluster on its own store |
| A wait of ten times the recent put latency | A loaded local store would slow into S3's pace just when it is watched |
| **The fastest put ever seen** | Chosen. One put under 15 ms proves that the store is near, and load cannot undo that |

## On real processes

The full mix on 6 nodes and 3 store processes on one 8-core machine, one 60 s run each
(`windlass-load run --scale 1 --history 2m --serve-flags "--wal-linger 40ms"`). The host was shared with a large test, so
compare rows only: on a quiet host the 40 ms row gave 24 and 52 ms, and 2.8 cores.

| Linger | All puts a second | p50 ms | p99 ms | Store cores | All cores |
|---|---|---|---|---|---|
| 10 ms | 561 | 21 | 68 | 1.36 | 4.13 |
| 20 ms | 354 | 21 | 51 | 1.11 | 3.72 |
| **40 ms** | 204 | 33 | 73 | 0.98 | 3.63 |
| 60 ms | 154 | 42 | 82 | 0.88 | 3.42 |
| 80 ms | 130 | 52 | 100 | 0.81 | 3.35 |

Going from 40 to 60 ms saves a tenth of a core in the store and spends the margin that restarts and schema writes need.

Two things the model had not shown, with S3-like latency:

- **Bulk loads crawled** at a million points a second. A metered node let only 8 MiB skip the wait, and the clients never had
  that much in flight. A put for each megabyte costs half a cent a gigabyte, so the threshold is now the same on any store.
- **Writes that add schema missed the gate,** at a p99 of 807 ms against 655 ms for the rest: they paid for a catalog commit
  and then for a whole interval. Raising the budget would have broken the bill. The write message now says how long the write
  has already waited, and that counts. Few writes add schema, so few puts come early. The next run gave 713 ms.

A wrong guess: page faults were a tenth of a saturated node's time, so the allocator was told to keep freed memory for a minute.
Under the mix, clearing pages took 1.0 to 1.3% of node time with or without that.
