# The figures of release 0.3.0

The performance page of that release, kept for its methods and for the figures that have not been measured since.

A **point** is one field value. Every figure for the cluster counts all of its processes, the store's three synced
replicas included, on data made from a new seed. A range is the least and the most of the runs. **Miss** marks a figure
that is short of its target; beside a range alone, in at least one run.

Release 0.3.0 is `2c9f0ba`. It differs from `60f6842` only on nodes with a small `--memory`, and from `2217cc6` also by fixes to comments in
line protocol and to rare queries. The other commits named are a few steps earlier, unless a release is given.

| Machine | What it is |
|---|---|
| Large | A virtual machine with 32 AMD EPYC cores and one disk, on a shared host. The load tool runs on it too |
| Busy | The same with a load average of 30 to 200. Its wall times are pessimistic |
| Small | The same with 8 cores and 32 GB. Two of them could differ by 60% |

Build with `cargo build --release --workspace`, which puts `windlass-load`, `windlass-storm` and `windlass-check` beside `windlass`.

## The Brightwater mix

The main job: 60,000 devices write 3 million points a second to 80,000 tables, with 50 new columns and 500 checked queries
a second, while 6 nodes restart one at a time over 3 store processes. Latency counts from when a request was due.

```sh
windlass-load run --scale 1 --roll --duration 4m --history-interval 2m --audit-every 4    # and each column's flags
```

On an otherwise idle machine with 32 cores and one disk. No run had a wrong answer or a failed request.

| | Gate; with `--s3-like` | Rolling restart | Upgrade and rollback | `--hot-database` | `--s3-like` |
|---|---|---|---|---|---|
| Runs and commits | | 3 at `2217cc6`, 3 at `60f6842` | 3 at `b190e87`, 1 at `60f6842` | 1 at `60f6842` | 1 at `60f6842` |
| Runs that met every gate | | 4 of 6 | 2 of 4 | 1 of 1 | 1 of 1 |
| Cores, all processes | 4 | 2.13–2.75 | 2.95–3.60 | 2.41 | 2.20 |
| Acknowledgement p99, ms | 100; 750 | 50–83 | 50–59 | 49 | 631 |
| The same with new schema | 100; 750 | 55–126 **miss** | 56–84 | 54 | 692 |
| Slowest in restarts, ms | 1,000; 2,000 | 76–170 | 135–410 | 158 | 987 |
| Device query p99, ms | 50; 150 | 6.1–23 | 8.8–11 | 7.2 | 62 |
| Site or table-wide query p99, ms | 500; 1,000 | 10–29 | 13–18 | 11 | 62 |
| Growth of memory and of unflushed WAL | 1.25 | 0.94–1.10 | 0.81–1.14 | 0.93; 1.14 | 1.08; 1.05 |
| Growth of compaction backlog | 1.25 | 1.00 | 1.00–86 **miss** | 1.00 | 1.00 |
| Peak memory of a node, MiB | 2,048 | 708–808 | 782–870 | 888 | 676 |
| A node's drain and return, with 3 s of grace, s | 8 | 3.7–4.5 | 3.1–3.2 | 3.8–3.9 | 4.6–4.8 |

The upgrade is `--binary` 0.2.0, `--upgrade-to` this version and `--roll-back`: twelve restarts. Growth is the last third's level
over the middle third's ([how it is judged](load-tool.md)).

- **New schema** took 113 and 126 ms in two runs at `2217cc6`, and 55 to 57 in the other four. Nothing was changed for it between the
  two commits. In the first, the host kept the machine's cores waiting for 149 s in all, against 1 to 3 s in the rest. In the second,
  only writes outside the restarts were slow, and queries were not. That points to the one disk under all three replicas, but the disk was not
  watched in that run. In a later one, the worst second for writes was one in which another program's sync took 521 ms.
- **The backlog** missed in two rollbacks, whose last third runs mostly on 0.2.0. That release holds a shard's merges for up to a minute
  after it moves, so the median was 35 and 86 MiB against a floor of 1. Both ended at zero. Twelve restarts of this version alone
  (`0134a6b`, one run) met every gate.
- **With 8 cores** for the cluster and the load tool (1.5 to 1.9 cores) together, 0.2.0 (`91a48cf`) missed latency gates in most runs, with an acknowledgement
  p99 of 68 to 187 ms. That has not been measured again.
- **With too few cores the mix does not degrade gently.** On the busy machine, an upgrade run, not in the table, that began on 0.2.0 got 1.65 cores, fell two minutes behind and
  gave up on hundreds of requests. The tool's audit cannot judge writes of unknown outcome, so that run proves nothing about loss. So the whole cluster of 0.3.0 was
  given one core for 150 s, beside `windlass-check observe`. It took 0.9 million points a second, four recorded writes in ten got 503 or 504, and the slowest answer took
  8.2 s. There was no violation in 1.3 million rows, and it recovered when the load stopped.
- **The history is thin:** a line every 2 minutes for six hours, 540 million points. At a line a second it would be 65 billion.

**A denser history, and stored bytes.** `windlass-load run --scale 1 --duration 60s --history-interval 20s --audit-every 20 --compact`,
one run at `0134a6b` on the same machine, with no restarts. It loaded 3.2 billion points in 112 s, and needed 36 GB of disk at the peak. The mix then
took 2.33 cores and 899 MiB a node, with p99s of 50 ms for acknowledgements and 7.0 ms for device queries.

| Bytes a point (target 1.5) | In segments | On one replica's disk, everything counted |
|---|---|---|
| When the load ends | 1.25 | 1.66 |
| After a full compaction | 1.24 | 1.27 |

**The S3 bill** of the six nodes in the table is $1,848 a month. The gate is for 150, so it was judged on 150 node processes on the same
machine: `windlass-load run --scale 1 --nodes 150 --s3-like --duration 90s --warm-up 45s --history-interval 10m --audit-every 20`, one run at
`0134a6b`, with no restarts. It was too short to judge growth, or for much compaction, which would add to the bill.

| | Gate | Measured |
|---|---|---|
| Requests priced as S3 Standard: 291 puts, 431 gets and 5 lists a second | $5,000 a month | $4,283 |
| Acknowledgement p99; with new schema, ms | 750 | 692; 725 |
| Device query p99; site or table-wide, ms | 150; 1,000 | 65; 65 |
| Cores | | 6.07 |

On 150 separate machines 0.2.0 cost $4,287 for the same mix, and met these gates but for new schema, at 782 ms.

Six nodes at `--scale 0.04 --s3-like --roll --duration 2m` **miss** that gate, since the tool multiplies their bill by 25 and gets $10,337
(one run at `b190e87`). A cluster that small does not share its reads of the catalog, so each node makes ten times the gets.

### Ten times the size

`windlass-load run --scale 0.1 --duration 75s --audit-every 4`, one run each at `9a522c8`, on a busy machine with 32 cores. All met the gates
that so short a run judges.

| Flags | Cores | Peak node, MiB | Device query p99, ms |
|---|---|---|---|
| None | 0.48 | 341 | 10 |
| Tables: `--tables 80000` | 0.48 | 493 | 10 |
| History: `--history 60h` | 0.50 | 439 | 6.6 |
| Series and writes: `--scale 1 --tables 8000 --databases 40 --queries 50` | 1.37 | 551 | 6.4 |

## Beside other databases

```sh
taskset -c 8-15 windlass-load peers --nodes 3 --tables 10,80000 --connections 60 --fresh-queries --shrink-pause 70s \
  --victoria-metrics /usr/bin/victoria-metrics --influxdb3 PATH
```

60,000 devices send 120 lines of 50 random-walk floats, uncompressed, as fast as they are taken. Windlass is at `2217cc6`, and its CPU
runs until everything is flushed and compacted. The peers are Debian's VictoriaMetrics 1.79 and InfluxDB 3 Core 3.10, built on stock
DataFusion 51 with thin LTO. Each is one process that neither syncs nor replicates.

A round runs the databases in turn on the same 8 cores, which the load tool shares. Three rounds ran at once on the large machine, beside
fault tests on its other 8 cores, and all shared one disk. Figures are their median and range. "Later" is Windlass without the peers, in the same
twenty minutes: six runs with 10 tables, and one with 80,000.

| | Target | Windlass | Windlass, later | InfluxDB 3 | VictoriaMetrics |
|---|---|---|---|---|---|
| Million points per CPU-second, 10 tables | 7, or 5 times InfluxDB | 5.8 (5.5–6.1) **miss**: 3.7 to 4.5 times | 10.8 (8.6–12.5) | 1.41 (1.37–1.50) | 0.34 (0.34–0.36) |
| The same, 80,000 tables | 3.8, or 5 times | 11.3 (10.0–11.3): 13 to 15 times | 12.2 | 0.75 (0.73–0.78) at its limit of 2,000 | 0.38–0.40, two runs |
| One client, one line at a time, p50 ms | 5 | 1.2–1.8 | 1.0–1.3 | 1,004 | 0.2 |
| Bytes a point on one replica's disk, 10 tables | 1.25 | 1.12 (1.09–1.20) | | 5.8, two runs | 3.4 (1.8–3.4) |
| The same, 80,000 tables | 1.25 | 1.63 **miss**, one run | 1.05 | | 3.4, one run |

- **Windlass's CPU with 10 tables varied twofold, and why was not isolated.** The three slow runs began in the same second, at a load average of 60
  and while a folder of several gigabytes was being deleted from memory. Two later runs at once gave 8.6 and 8.7, and four alone 10.2 to 12.5. The likely bottleneck is the
  first touch of memory, which these machines make costly ([the profile](saturation.md)). The fresh queries' CPU is included.
- **Counting the wait for deleted space as well,** it is 4.8–5.1 million for the three slow runs, and 8.8–8.9 with 80,000 tables.
- **Bytes** are taken once the disk has not shrunk for 70 s, or 20 s for a peer. The miss had 1.28 in live segments, against 1.01 to 1.12 in the other three
  runs; the rest was probably replaced files, which are kept for up to 90 s. The 1.05 is with the default of 100 s. Two rounds at 80,000 tables and the later runs
  at 10 did not wait.
- **InfluxDB's default writes no Parquet in so short a run.** That gave its 1.50, and its figures at 2,000 tables. Its other two runs, which give its bytes, had
  `--influxdb3-flags '--wal-snapshot-size 10 --gen1-duration 1m --snapshotted-wal-files-to-keep 0'`.

Query p50 in ms, of 21 different queries on those 360 million points in 10 tables. Fresh is straight after the load, while flushes and
compactions still run. The targets are half of the best times measured earlier on another machine, with a newer VictoriaMetrics and a
hand-configured cache in InfluxDB.

| | Latest reading of a device | One field of one device | Average per minute, 6,000 devices | The same, 60,000 |
|---|---|---|---|---|
| Target | 2.1 | 0.45 | 9 | 27 |
| Windlass, compacted | 0.86 (0.80–1.05) | 0.55 (0.48–0.74) **miss** | 1.8 (1.8–2.3) | 8.6 (8.4–8.6) |
| The same, later | 0.66–0.84 | 0.43 (0.39–0.49 **miss**) | 1.3–1.8 | 5.8–7.6 |
| Windlass, fresh | 0.77 (0.73–1.03) | 0.69 (0.62–0.78) **miss** | 5.2 (4.0–6.0) | 21 (20–25) |
| The same, later | 0.43–0.58 | 0.54 (0.46–0.95) **miss** | 3.1–6.3 | 26 (14–38 **miss**) |
| VictoriaMetrics, merged | 12 (5.3–23) | 0.96 (0.74–1.08) | 31 (29–36) | 326 (295–340) |
| VictoriaMetrics, fresh | 182–212 | 5.2–7.6 | 161–221 | 1,417–2,032 |
| InfluxDB 3, writing Parquet, fresh or idle | 18–21 | 16–21 | 26–31 | 281–301 |
| InfluxDB 3, all in memory, one run | 195–205 | 186–194 | 356–393 | 2,570–2,590 |

Against the peers in the same round, every query takes under half the best time, but for one field of one device on compacted data: 50 to 74%
of VictoriaMetrics' time. That query waits for four wake-ups in a row where one process has two, and `/health` alone takes 0.10 to 0.14 ms
([what was tried](query-latency.md#wake-ups-and-hand-overs)). The slow fresh averages were the three later runs with the highest CPU for each point.

## Against the baseline

Commit `a407610` is the first that ran the whole job. The two were run alternately, three times each, on an otherwise idle
machine with 32 cores and with the same load tool: the mix as above, then `windlass-load peers --nodes 3 --tables 10,80000 --shrink-pause 0s`.

| Median (range) | `a407610` | `2217cc6` |
|---|---|---|
| Cores for the mix through a rolling restart | 3.38 (3.22–3.48) | 2.37 (2.13–2.75) |
| Of those, nodes; store | 2.40; 0.96 | 1.84; 0.54 |
| Acknowledgement p99 in the mix, ms | 54 (53–73) | 77 (50–83) |
| Slowest acknowledgement in restarts, ms | 301 (276–510) | 138 (85–170) |
| Runs of the mix that met every gate | 2 | 1 |
| Million points per CPU-second, flushed and compacted, 10 tables | 5.7 (4.7–6.2) | 10.6 (9.6–10.9) |
| The same, 80,000 tables | 4.7 (4.0–5.3) | 8.8 (8.1–9.2) |
| Million points a second, 10 tables | 32 (29–33) | 55 (52–55) |
| The same, 80,000 tables | 30 (23–30) | 45 (42–50) |
| One client, one line at a time, p50 ms | 2.5 (2.2–2.8) | 1.8 (1.6–2.7) |
| Latest reading of a device, p50 ms | 2.1 (1.7–2.6) | 0.76 (0.68–1.07) |
| One field of one device | 2.5 (1.6–3.3) | 1.08 (0.91–1.22) |
| Average per minute, 6,000 devices | 5.8 (5.2–6.5) | 3.9 (3.4–4.4) |
| The same, 60,000 devices | 37 (17–41) | 18 (18–21) |

The three runs that failed missed only the p99 of writes with new schema: the baseline's with 107 ms, the others as told [above](#the-brightwater-mix).

## Recovery

`windlass-check recover --scale 1`: the whole mix on 6 nodes and 3 store processes. Commit 60f6842, on 24 cores of a 32-core machine
whose other 8 ran a light load. The figure is the slowest acknowledgement of any write sent to a healthy node, from the fault
until 6 s after it is healed, and the range is over three trials. No client of a healthy node saw an error, no answer was wrong,
and the audit found all 2.1 billion points.

| Failure | Target, ms | Measured, ms |
|---|---|---|
| A node killed | 1,000 | 147–358 |
| The coordinator killed | 1,000 | 69–214 |
| A node paused | 3,000 | 2,064–2,146 |
| The coordinator paused | 3,000 | 2,073–2,114 |
| A node cut from peers and store | 3,000 | 2,089–2,212 |
| A node cut from peers only | 3,000 | 2,097–2,195 |
| Each store process killed in turn | 1,500 | 471–514 |
| Each store process paused in turn | 1,500 | 803–967 |

The only other run at this scale, on 9a522c8 with `--history 10m` and a crowded machine, met every target too: at most 141 ms after a
node's kill, 2,228 ms after a pause or cut, and 938 ms for a store process.

## The catalog

24 cores of the large machine, with fault tests on the other eight and on the same disk; three store processes; commit `2217cc6`.
One run each unless a range of runs is given. The catalog has 400 databases, 80,000 tables and 5 million columns, in a log of 5.2
million records at two levels, with skip-safe ones that no binary knows. `--s3-like` adds 50 ms to puts and 15 ms to gets.

### Storms

150 node processes. Each write adds 20 columns to a Zipf-drawn table, on a fixed schedule; a fifth are raced by three nodes, one with
the wrong type. 200 plain writes a second, and 5 queries of the busiest table, run beside them. Every run in the table ended with one
digest on all nodes and every column once in a full replay.

```sh
windlass-storm storm --nodes 150 --duration 10m --calm 30s --faults [--s3-like]
windlass-storm storm --nodes 150 --rates 50000 --calm 10s [--s3-like]
```

| | Bundled store | S3-like | Target |
|---|---|---|---|
| **5,000 columns a second for 10 minutes** | | | |
| Writes that add schema: p50 / p99 / slowest, ms | 27 / 48 / 106 | 289 / 700 / 762 | p99 150, 750 |
| Plain writes: p99 in calm, then in the storm, ms | 11, 44: 4.0x **miss** | 664, 668: 1.01x | 1.25x |
| Queries: p99 / slowest, ms | 18 / 57 | 67 / 99 | |
| Entries a second; conditional puts for each | 32; 1.000 | 17; 1.000 | 1.05 |
| Longest gap in commits, checkpoints included, ms | 49 | 301 | |
| The same with the coordinator killed; paused, ms | 74; 992 | 209; 1,006 | 3,000 |
| Cores of all nodes; of the coordinator | 2.8; 0.13 | 2.4; 0.15 | |
| Memory at the end, median and largest node, MB | 259, 435 | 257, 419 | |
| **50,000 columns a second for a minute** | | | |
| Writes that add schema: p50 / p99 / slowest, ms | 35 / 57 / 131 | 385 / 700 / 848 | p99 1,000 |
| Plain writes: p99 in calm, then in the storm, ms | 21, 44: 2.1x **miss** | 664, 643: 0.97x | 1.25x |
| Cores of all nodes; of the coordinator | 8.7; 0.55 | 8.5; 0.60 | |

- **The misses are the WAL's linger of 40 ms**, not the catalog. At 200 writes a second fewer than one in a hundred waits it out, and the
  storm adds 350 more. With `--plain-writes 550` the p99 is 43 ms in calm and 44 in the storm; with `--serve-flags "--wal-linger 0s"` it
  is 17 and 13 (both `--duration 20s --calm 15s`).
- With S3-like latency the p99 is the WAL's budget of puts. The catalog's verdict takes 91 ms on average, and 115 at the higher rate.
- `--rates 100000 --calm 3s --s3-like` is too much: p99 was 6.6 s, with the coordinator at 1.1 cores. The run then fails, because the busiest
  table reaches its limit of 500,000 columns.

### Cold start

From launch to an acknowledged write read back by a query, with an empty disk, beside six nodes in a storm of 5,000 columns a second.
`windlass-storm cold [--s3-like]`; ten times the history is `--churn 47000000`, and ten times the columns `--columns 50000000 --columns-per-record 10`.

| Median (range) of the starts, ms | Bundled store, 9 starts | The same, `--starts 25` | S3-like, 9 starts | Target |
|---|---|---|---|---|
| One at a time | 50 (39–59) | 78 (34–117) | 706 (544–904) | 500, 1,500 |
| Ten times the history | 90 (36–114): 1.8x **miss** | 102 (37–129): 1.3x | 651 (476–1,060): 0.9x | 1.5x |
| Ten times the columns | 94 (51–120): 1.9x **miss** | 97 (40–130): 1.2x | 718 (465–790): 1.0x | 1.5x |
| 50 nodes at once | 225 (65–367) | | 801 (493–1,057) | |
| Most memory of a node that has just joined, MB | 95–97 | 95–97 | 97–100 | 100 |

The missed ratios are differences of about 40 ms, which is less than the spread of the starts; their cause was not isolated. Of a new node's memory 28 to
35 MB is its own, and the rest is pages of the program. It has no margin: two trial runs with ten times the history had 101 and 102 MB, a **miss**.

### Replay with no checkpoint

`cold` ends with one, and `windlass-storm replay` reads a bucket in memory. A node decodes tables only on demand; `windlass catalog verify`
decodes them all. The target is 2 million records a second.

| Million records a second: as a node; decoding every table | In memory, 3 runs | Bundled store, 2 runs | S3-like |
|---|---|---|---|
| 5.2 million records | 6.1–7.9; 2.7–3.4 | 5.4–6.9; 2.9–3.5 | 2.4; 1.6 **miss** |
| 52 million records | | 4.5–4.8; 2.5–2.8 | 3.1; 1.9 **miss** |
| 5.2 million records of ten columns each | | 4.6–4.7; 0.5 **miss** | 2.2; 0.6 **miss** |

Decoding runs on one core at 3 to 5 million columns a second, and no gets are sent meanwhile, so with S3-like latency the two times add up.

### Sparse tables

2 million points of two random decimals, in bytes a point (`windlass-storm sparse`).

| Ten fields a line | Memory | At its peak | Stored |
|---|---|---|---|
| Of 10 columns | 6.7 | 14 | 1.80 |
| Of 10,000, each device its own ten | 6.8 | 16 | 1.85 |
| Of 10,000, any ten | 32 | 73 | 10.5 |

## The WAL: latency against cost

On the bundled store, `--wal-linger` trades latency for CPU. One 60 s run of the full mix each, on a small machine and an
early build, so compare the rows only: `windlass-load run --scale 1 --history 2m --serve-flags "--wal-linger 40ms"`.

| Linger | Puts a second | Acknowledgement p50 / p99, ms | Cores |
|---|---|---|---|
| 10 ms | 561 | 21 / 68 | 4.13 |
| 20 ms | 354 | 21 / 51 | 3.72 |
| 40 ms (default) | 204 | 33 / 73 | 3.63 |
| 60 ms | 154 | 42 / 82 | 3.42 |
| 80 ms | 130 | 52 / 100 | 3.35 |

On S3 a budget of puts trades it for money. These rows are **simulated** (`cargo run --release` in
`experiments/wal-policy`), for 150 nodes with puts of 50 ms and gets of 15 ms. They price only WAL puts and the read
that follows each, as S3 Standard. The gates are 750 ms, and $5,000 a month for all requests.

| Puts a second from each node | Acknowledgement p50 / p99, ms | $ a month |
|---|---|---|
| No limit | 72 / 121 | 19,781 |
| 4 | 182 / 324 | 8,398 |
| 2.5 | 260 / 467 | 5,249 |
| 1.7 (default) | 360 / 654 | 3,569 |
| 1 | 566 / 1,056 | 2,100 |

## The store

`WINDLASS_MINIO=/path/to/minio cargo bench -p windlass-store -- puts failover`, with 0.2.0 on a small machine, three rounds alternating
with MinIO. The target is MinIO's rate while replicating three ways.

| Create-only puts of 1 KiB | Store, 3 synced replicas | MinIO, 1 copy |
|---|---|---|
| One client, p50 | 0.99–1.01 ms | 2.29–2.60 ms |
| 32 clients, puts a second | 9,500–11,400 | 1,960–2,190 |
| 32 clients, CPU a put | 238–280 µs | 1,710–1,770 µs |

Three store machines lost power together, three times, under a tenth of the mix with `--flush-interval 3s` and `windlass-check observe`
(`b190e87`). There was no violation, and all 28 million acknowledged points were there afterwards.

## Parsing

One core of the busy machine at `b22ffa1`, in million points a second, three runs. Each request's fastest time is counted. The target is 50.
`cargo run --release -p windlass-line --example parse_speed`, and `-p windlass-ingest --example receive_speed`.

| Data | Parser | Whole receiver |
|---|---|---|
| The mix | 54 | 44–46 |
| 10 tables | 88 | 77–78 |
| 80,000 tables | 73–75 | 63–64 |
| One line a request | 72–73 | 14, which is 3.6 µs a request |
| Escaped names; all strings; a third of fields omitted | 83–88; 58–59; 51–52 | |
| Shuffled fields | 48, **miss**: each name costs a wrong guess and a hash lookup | |

Inflating gzip adds 13 ns a point (12.7–14.4; `cargo run --release` in `experiments/inflate`).

## The storage engine

The engine alone, with segments in memory, on one core of the busy machine at `b22ffa1`. A node spreads a large scan over up to 8.
`cargo bench -p windlass-segment -- peer DEVICES` makes one table of 120 samples; fresh means 12 of them in a memtable, over four
sets of segments. Three runs.

| | 6,000 fresh | 6,000 compacted | 60,000 fresh | 60,000 compacted |
|---|---|---|---|---|
| Bytes a point | 1.19 | 0.99 | 1.19 | 0.99 |
| Latest reading, µs | 9 | 51–57 | 11 | 80–87 |
| One field of one device, µs | 8–9 | 4 | 22–26 | 13–14 |
| Average per minute, ms | 5.9–6.2 | 2.7–2.8 | 64–66 | 27–28 |
| Append; flush; all compaction, ns a point | | 3; 9–14; 9–18 | | 3; 11–12; 11–12 |

`cargo bench -p windlass-segment -- mix SCALE MINUTES` keeps the mix at a line a second throughout. One run each.

| | Scale 0.03, 36 minutes | 10 times the series and tables | 10 times the history |
|---|---|---|---|
| Bytes a point, compacted (target 1.5) | 1.23 | 1.23 | 1.22 |
| Append + flush + compaction, ns a point | 5 + 11 + 18 | 5 + 12 + 18 | 5 + 11 + 22 |
| Latest reading, p50 µs | 7 | 10 | 13 |
| A site's last hour, p50 µs | 49 | 64 | 91 |
| Largest table's last hour, CPU ms | 0.23 | 2.8, for 8 times the devices | 0.93 |
| Cores for 500 queries a second | 0.02 | 0.10 | 0.08 |

## SQL and the interfaces

These are from the busy machine at `b22ffa1`.

CPU from text to JSON with free scans, in µs: `cargo run --release -p windlass-sql --example routes`, on one core.
Three runs, each the median of seven rounds. Every query of the mix takes the direct route.

| Query | Direct route | Planned by DataFusion |
|---|---|---|
| Latest reading, 50 fields | 36–43 | 795–894 |
| Latest reading, 200 fields | 92–104 | 2,556–3,295 |
| One field, 120 rows | 26–27 | 422–448 |
| Three averages, 60 buckets | 77–80 | 907–1,144 |

`python tests/clients/time_interfaces.py` asks a node for one row 500 times, and five times for a million rows of 12 columns that another
node owns. One run on 8 cores.

| | One row, p50 ms | Million values a second |
|---|---|---|
| Flight (target 10 million) | 1.6 | 66 (64–75) |
| ADBC, which makes four calls a query | 7.9 | 53 (53–58) |
| JSON; JSON Lines | 0.9; 0.9 | 18 (16–20); 19 (17–22) |
| CSV; Parquet | 1.3; 1.9 | 14 (14–15); 12 (11–12) |
| Text tables | 1.3 | 9 (8–11) |
| InfluxQL | 4.1 | over its limit of 32 MiB |

Beside 24 such large queries at once, the p99 of one-line writes goes from 8.5 ms to 26, against a gate of 100
(`python tests/clients/time_writes_beside_queries.py`, one run). At an earlier commit, `windlass write` loaded a file of 20 million points in
2.6 s (2.3–2.8).

Aggregates that owners cannot compute, such as `stddev`, and joins run on one thread of the asking node: 64 and 136 ms for
5 million rows ([other untuned inputs](query-latency.md#inputs-that-nothing-was-tuned-to)).

## Memory under overload

`WINDLASS_BINARY=target/release/windlass python tests/clients/measure_memory.py` sends each of 25 loads to a fresh node with the
least `--memory`, 320 MiB, that holds 20 million points. Three runs at `bea335f`, on the busy machine. No run
passed the limit or killed a node. `cargo test --test cluster limits` repeats smaller floods.

| Load | Peak resident, MiB | Answers |
|---|---|---|
| 3,000 connections writing 200 KiB each | 285 to 289 | About 22% saved, the rest 503 |
| 64 full scans that nobody reads | 221 to 236 | About half begin; the rest get an error |
| 400 of them | 272 to 277 | 86 to 141 begin |
| 16 full exports over Flight | 225 to 254 | All complete |
| 8 medians by group | 217 to 229 | Refused: each needs more than a query's 30 MiB |
| 16 InfluxQL gap fills | 282 to 305 | Refused |
| The other 19: sorts, joins, windows, recursion, regular expressions, values that multiply, unread Flight results | 120 to 245 | Refused, but for about half of the Flight calls |

## On separate machines

Each node has a virtual machine of one AMD EPYC core and 4 GB. Store processes have two or four cores each, and load machines four or
eight. They share hosts, and their traffic goes through tunnels on their own cores, which cost about as much as the node itself.
A round trip is 1 to 3 ms. Every figure is from one run, at `b190e87` unless it names a release. CPU and memory are read from `/proc`.
Only 110 machines could be had for that commit; the run on 150 is of 0.2.0. Quantiles are the medians of each second's.

### The mix through an upgrade, with faults

110 nodes and five store processes go from 0.1.0 to 0.3.0, a node every 1.3 s with `--grace 1s`, under the full mix and a storm of 5,000
columns a second.

```sh
windlass-load mix --url URLS --scale 1 --storm 5000 --history-interval 3600s --duration 220s --audit-every 20 --seconds run.jsonl
windlass-check observe --url URLS --duration 230s
```

![Throughput, acknowledgement and query latency, and failures, second by second](upgrade.png)

The checker found no violation in 2.4 million rows, and 56 million audited points were all there. **The gates are missed while most nodes
run 0.1.0**, whose reads saturate the store process that leads the catalog. On 0.3.0 they hold outside the faults, but for writes that add schema.

| Seconds | Acknowledgement p50 / p99 / slowest, ms (gates 100, 1,000) | With new schema, p99 (100) | Storm writes (150) | Latest reading (50) | Failed attempts |
|---|---|---|---|---|---|
| 10–20: all on 0.1.0 | 53 / 699 / 5,865 **miss** | 1,298 | 737 | 297 | 110 |
| 20–76: the first 40% roll | 63 / 600 / 7,635 **miss** | 1,102 | 848 | 273 | 310, when that store process restarts |
| 99–161: the last 45% roll | 33 / 105 / 582 **miss** | 179 | 117 | 51 | 3, at the paused node |
| 161–192: all on 0.3.0 | 24 / 75 / 297 | 126 **miss** | 94 | 29 | 10, as it wakes |
| 10–230, as one histogram | 40 / 1,065 / 7,635 | 2,146 | 1,204 | 913 | 696 |

| Event | What followed |
|---|---|
| A node's drain and return, the grace included | A median of 1.4 s; at worst 5.6 s |
| A cold node joins | Ready in 0.30 s |
| A 0.1.0 node is paused for 90 s across the raise | Its shards acknowledged again in 2.3 s. On waking it exited in 0.3 s, naming both levels |
| Ten nodes are cut off for 12 s | All ten were evicted together, and their shards acknowledged again in 2.8 s. 341 attempts failed |
| The store process that leads the catalog loses power | Slowest acknowledgement 1.1 s; no failure |

The nodes used 9.2 cores in all, the busiest 0.17, and at most 401 MiB each. The store used 2.2 cores, and at most 535 MiB a process. The WAL is not
rationed on the bundled store, and these requests would cost $30,600 a month on S3.

The same story on other fleets, again with no violation:

| Nodes | Upgrade | Acknowledgement p99 in the roll; after it, ms | Latest reading p99 after it | Failed attempts in the roll |
|---|---|---|---|---|
| 26 | 0.1.0 to 0.3.0 | 318; 85 | 33 | 0 |
| 150 | 0.1.0 to 0.2.0 | 202; 99 | 49 | 0 |

### Ten times the load

Writes alone, from six load machines, on 16 store processes with `--threads 2`. The load starts all at once, a minute after the cluster:
`windlass-load mix --scale 10 --tables 80000 --databases 400 --queries 0.001 --history 10m --warm-up 25s --duration 35s --audit-every 200 --parts 6 --part N --start-at T`.

| Once the splits are over | 110 nodes | 26 nodes, `--scale 5` |
|---|---|---|
| Million points a second | 30.0 | 15.0 |
| Acknowledgement p50 / p99, ms (gate 100) | 43 / 181 **miss** | 41 / 135 **miss** |
| With new schema, p99 | 292 | 259 |
| Failed attempts; points missing in the audit | 0; 0 | 0; 0 |
| Cores of the nodes; of the store | 17.1; 5.7 | 5.2; 2.6 |
| The median node's machine, busy | 45% | 50% |
| Peak memory of a node, MiB | 650 | 583 |

On 110 nodes the first 28 s go to splitting the hottest databases; p99 is then up to 6 s, and 1,032 attempts failed and were sent again.
Afterwards no machine is saturated. Two thirds of the writes over 100 ms are to the two hottest databases, where a request waits for the slowest
of several one-core owners.

### Scaling

Bulk loads of the mix's history, uncompressed, with 96 requests in flight for every three nodes (`windlass-load mix --preload-only --parts N`). The figure
is the mean of the last 20 s of a minute from a cold start. The target is 80% of linear.

![Throughput against the number of nodes](scaling.png)

| Nodes | Store processes | Million points a second | Of linear | Median node's machine, busy | Peer connections in, a node |
|---|---|---|---|---|---|
| 3 | 3 | 8.8 | 100% | 85% | 4 |
| 10 | 6 | 19.3 | 66% **miss** | 75% | 22 |
| 26 | 16 | 25.1 | 33% **miss** | 53% | 54 |
| 110 | 16 | 30.0, the load offered above | 9% **miss** | 45% | 210 |

A fixed number of requests in flight ends up queued at whichever machines are saturated, four or five of the 26 at any time, while the
rest wait. The tunnel and the host take two thirds of such a machine's time. The last row is no limit: neither the load nor the store was grown for it.

## Toward 1,000 nodes

No node's cost should grow in step with the cluster. Probes, log fan-out, reads of the store and the coordinator's CPU do not. **Two costs
do, a miss:** connections into the few nodes that everybody calls, and the calls that the busiest relay answers.

**Measured on real processes**, as in [the catalog's storms](#storms), one run each: `windlass-storm storm --nodes N --duration 20s --calm 3s --s3-like`.
The load is the same at every size. A local cluster has ports for 400 nodes.

| Median node / busiest node | 10 nodes | 30 | 150 | 399 |
|---|---|---|---|---|
| Probes a second | 15 / 15 | 15 / 15 | 15 / 16 | 15 / 16 |
| Log pushes and batches sent a second | 29 / 150 | 26 / 245 | 2 / 250 | 16 / 255 |
| Tail reads of the store a second | 0 / 63 | 0 / 65 | 0 / 65 | 0 / 66 |
| Tail reads asked of a relay a second | 45 / 46 | 17 / 23 | 3 / 6 | 1 / 64 |
| Connections in | 21 / 27 | 62 / 87 | 127 / 440 | 51 / 764 |
| Cores: median node / coordinator | 0.068 / 0.12 | 0.034 / 0.11 | 0.018 / 0.17 | 0.014 / 0.12 |
| Gets a second, whole cluster | 380 | 396 | 471 | 607 |

**Measured in simulation**, in virtual time, with no sockets. Probes and pushes are from whole nodes adding 20 columns a second
(`NODES=1000 cargo test -p windlass-node growth -- --nocapture`, at `930f7f8`). The rest is from the logs alone on a nearby store, in a storm of 5,000 columns a
second, with each node reading the tail 20 times a second (`windlass-storm growth --columns-per-record 16`).

| | 30 nodes | 150 | 500 | 1,000 |
|---|---|---|---|---|
| Probes a second, median / busiest node | 15 / 16 | 15 / 18 | 15 / 17 | 15 / 17 |
| Log pushes and batches a second, busiest node | 300 | 300 | 320 | 320 |
| Coordinator: cores; calls made and answered a second | 0.014; 869 | 0.015; 610 | 0.022; 695 | 0.027; 695 |
| Busiest other node | 0.001; 89 | 0.002; 536 | 0.008; 2,321 | 0.017; 6,449 |
| Median node | 0.001; 90 | 0.001; 36 | 0.001; 68 | 0.001; 44 |
| Gets a second, whole cluster | 1,310 | 6,309 | 4,406 | 4,664 |

**Calculated**, for 1,000 nodes on S3:

| Limit | Figure |
|---|---|
| WAL puts, at 1.7 a second from each node that has writes | $22,000 a month. This binds first |
| Tail reads: two relays, and each node's own look every 5 s | 660 gets a second, of the prefix's 5,500 |
| Catalog entries | 14 to 17 a second whatever the size, each pushed in three hops. Joins, evictions and moves share them with new columns |
| Connections out | 384 at most; past that, a call to a rarely used owner pays for a handshake |
| Connections in | Up to 3,000 on the coordinator or a busy owner, unless a load balancer routes by database |
| The steward's survey of loads | 256 members every 5 s, so a load may be 20 s old |
| Calling the roll after a failure | 1,000 probes from each node that suspects another |
