# The figures of release 0.4.0

The performance page of that release, kept for the figures that have not been measured since.

A **point** is one field value. Every figure for a cluster counts all of its processes, the store's three synced replicas
included, on data made from a new seed. A figure is from one run unless it is a range, which gives the least and the most. **Miss**
marks one that is short of its target. Figures are of 0.4.0 within an hour of its last commit; "early" ones are up to two hours older.

| Machine | What it is |
|---|---|
| Large | A virtual machine with 32 AMD EPYC cores and one disk. The load tool runs on it too |
| Small | The same with 8 cores, on a busy host. Its speed drifts by up to twofold, so compare only within a row |
| Fleet | 150 machines of one core, and 6 of four for the store. Their traffic goes through tunnels on their own cores, and a round trip takes about 3 ms |

Build with `cargo build --release --workspace`, which puts `windlass-load`, `windlass-storm` and `windlass-check` beside `windlass`.
`--binary` runs another release. What has not been measured since 0.3.0 is in [the journal](figures-0.3.0.md): other databases beside
Windlass, cold starts, replay, parsing, the storage engine, export formats, memory under overload, power cuts, and bulk scaling.

## The Brightwater mix

The main job: 60,000 devices write 3 million points a second to 80,000 tables, with 50 new columns and 500 checked queries
a second, while 6 nodes restart one at a time over 3 store processes. Latency counts from when a request was due.

```sh
windlass-load run --scale 1 --roll --duration 100s --warm-up 20s --history-interval 10m --audit-every 10
```

The releases ran in turn, three times each. No run had a wrong answer or a failed request.

| Large machine, idle; 0.4.0 at `6a2452d` | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| Cores: median (range) | 2.47 (2.35–2.53) | 2.11 (2.02–2.17) **miss** | Half |
| Acknowledgement p50, ms | 24–25 | 8.1–8.4 | |
| p99 between restarts; during them | 49–50; 49–50 | 16–17; 18–22 **miss** | 15 |
| The same with new schema | 54–55; 54–56 | 28–30; 32–34 **miss** | 30 |
| Slowest in restarts, ms | 65–111 | 56–77 | 100 |
| Latest reading p99 between restarts; during them, ms | 6.0–6.2; 8.4–8.9 | 7.4–7.6; 12–14 **miss** | 5 |
| Table-wide query p99, the same | 11–13; 12–13 | 13–14; 15–17 | 20 |

Queries are slower than in 0.3.0, since each first asks its stream's writer for the newest rows.

| Small machine, `--duration 90s --history-interval 20m` | 0.3.0 | 0.4.0 | Target | Limit |
|---|---|---|---|---|
| Cores | 2.32–2.58 | 2.41–2.47 **miss** | Half | 0.73 with no work on points |
| Acknowledgement p99, ms | 48–51 | 21–29 **miss** | 15 | 11.6 |
| The same with new schema | 56–67 | 36–50 **miss** | 30 | |
| Slowest in restarts, ms | 72–167 | 55–270 **miss** | 100 | |
| Device query p99, ms | 7.4–9.5 | 10–13 **miss** | 5 | 2.6 |
| Site or table-wide query p99, ms | 10–12 | 13–15 | 20 | |

The limits are those of [a skeleton](../experiments/write-path-skeleton/README.md) that only moves and syncs the same messages. The CPU
goes to many short wake-ups with cold caches, and [no one function dominates](write-streams.md).

Variations, on small machines:

| Flags | Figure | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|---|
| No roll, `--warm-up 40s` | Cores; acknowledgement p99, ms | 2.87; 52 | 2.31; 18 | |
| The same, `--nodes 60` | Cores; acknowledgement p99, ms | 5.63; 184 | 3.54; 27 | |
| | Cores over those of 6 nodes | 1.96 | 1.53 **miss**; 1.23 and 1.74 in two other pairs | 1.3 |
| `--nodes 60 --s3-like` | Acknowledgement p99; with new schema, ms | | 254; 412 **miss** | 250; 400 |
| | Device query p99, ms; S3 requests, $ a month | | 134; 1,669 **miss** | 100; 1,500 |
| `--scale 0.5 --small-requests`: 8,600 writes a second | Cores; acknowledgement p99, ms | 3.26; 54 | 2.57; 24 **miss** | A third; 15 |
| `--hot-database` | Cores; acknowledgement p99, ms | 2.38; 56 | 2.61; 36 **miss**; 130 and 279 in two other runs | 15 |
| `--roll --upgrade-to NEW --roll-back`, from 0.3.0 | Failed requests; acknowledgement p99, ms | | 0; 115 **miss**, on a noisy host | 0; 100 |

At the full 17,000 small writes a second, neither release could be run on a small machine beside the load tool.

## Recovery

`windlass-load run --scale 1 --pause` pauses each node in turn for 3 s, and times requests to the others. On a small machine:

| Slowest, ms | 0.3.0 | 0.4.0 | The same, on a noisy host | Target |
|---|---|---|---|---|
| Write | 2,294 | 502 **miss** | 2,114 | 500 |
| Write with new schema | 2,327 | 938 | 1,884 | 1,000 |
| Query | 5,177 | 3,490 **miss** | 5,964 | 1,000 |

The 0.3.0 column is from the noisy host. A query of a paused owner's shards waits for its eviction. A paused store leader holds puts up for 245 to 394 ms,
where it was 920 to 1,490 (`cargo bench -p windlass-store -- pauses`). `windlass-check recover` times other faults.

## On 150 machines

```sh
windlass-load mix --url URLS --scale 1 --history-interval 3600s --gates many-machines --seconds run.jsonl
```

Quantiles are the medians of each second's. No run had a wrong answer, and every audit found all its points.

| The mix, steady | 0.3.0, three runs | 0.4.0, three runs | Target | Skeleton |
|---|---|---|---|---|
| Cores of the nodes; of the store | 8.2–8.3; 2.3–2.5 | 7.0–7.5; 1.8–2.2 **miss** | A quarter | 0.9 in all |
| Acknowledgement p50; p99, ms | 25–42; 93–135 | 24–36; 70–97 **miss** | p99 40 | 16; 43 |
| With new schema, p99 | 155–230 | 115–145 **miss** | 75 | |
| Latest reading p99, ms | 41–52 | 48–55 **miss** | 25 | 18 |
| Puts a second | 1,650 | 760–980 | | |

One run went through a whole upgrade under the mix, on store processes of 0.3.0, with `--grace 1s`.

| Stage | Failed attempts | Acknowledgement p99; slowest, ms (targets 40, 300) |
|---|---|---|
| The nodes roll from 0.3.0, one every 0.3 s | 0 | 119–203; 610 **miss** |
| The level rises, and the owners switch to streams | 0 | 80–92; 1,057 **miss** |
| The nodes roll again, one every 0.8 s | 1 **miss** | 65–798; 4,522 **miss** |

**Streams concentrate traffic, and one such machine can receive little.** A writer there carries 2 to 3 MB a second. When far more reaches it at once, its
tunnel stalls for seconds, and it may be replaced or evicted before the stream is divided. A new cluster that gets the whole mix at once fails requests for
5 s, and for 25 s with S3's latency. Raise such a cluster's load gradually.

With that latency (`windlass store --latency 50,15`) and after those 25 s, the whole run's p99 was 565 ms and its requests cost $3,714 a month, on 38 streams. Both are
**misses**, of 250 ms and $1,500. Release 0.3.0 had 690 ms and $4,283, with 150 processes on one machine.

## The catalog

`windlass-storm raced` adds 5,000 columns a second in about as many small requests, each raced by several nodes and some by all.

| Setup | Adding writes: p99, ms | Other databases' p99, over calm | Failed attempts | Targets |
|---|---|---|---|---|
| The fleet, `--tables 8000 --columns 500000`, two runs | 2,064 and 4,260 **miss**; median 90 to 94 | 31 and 52 **miss**; median 33 to 36 ms | 23,825 and 713 of 200,000 **miss** | 100 ms; 1.25; 0 |
| `--nodes 60`, small machine, early | 129 | 3.5 **miss** | 0 | |
| `--nodes 12 --s3-like --cold 5`, small machine, early | 373 | 0.91 | 0 | 400 |

On the fleet the storm evicted no node, and 0.3.0 had a p99 of 8 s. The storm starts at once on few streams, which is the weakness told above. Why the first run failed so many attempts was not found.

With S3's latency, a node that started cold took its first write in 0.5 to 0.6 s (target 1 s). At ten times the rate (`--rates 5000,50000`) on 60 nodes, goodput rose to
13,000 columns a second, the most that the tool could offer, and no node was evicted. Idle, 60 nodes take 0.15 cores, where 0.3.0 took 0.44.

## Overload

`windlass-load stress SCENARIO --nodes 3 --duration 20s`, on a small machine. No node of 0.4.0 was evicted. The figures for 0.3.0 are from other runs.

| Scenario | Figure | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|---|
| `overload --cores 1` | Goodput at three times the capacity | 7%, with an eviction | 78% **miss**; early, 52% and 69% | 85% |
| | At five times | | 80%; early, 70% and 87% | 75% |
| | Median time to a 503; attempts that timed out or got 504 | 8,405 attempts | 14 ms; 18 **miss** | 0 |
| `backfill --cores 6` | A small tenant's p99 for writes; queries, ms | 717; 627 | 65; 41, or 9 to 10 times calm **miss** | Twice |
| `heavy-queries --cores 6` | The same | 393; 4,784, with failures | 53; 60, or 4 to 9 times calm **miss** | Twice |
| `outage --cores 1` | The backlog drains at | | 117% of the capacity as first measured; early, 83% | 85% |
| | Other databases stop failing after; their p99 meanwhile | | 2 s; 153 ms **miss** | Gates in 5 s |

A tenfold step to 60% of the capacity, with `--nodes 6 --cores 6`, failed no attempt on either release. Neither met the gate of 15 ms afterwards (**miss**).

| Scenario | 0.3.0: million points a second; p99 from 5 s on, ms | 0.4.0 |
|---|---|---|
| `step` | 26; 81 | 32; 96. At 8 million, 20 to 26 |
| `hot-table` | 14; 75 | 19; 508. At 11 million, 38 to 51 |

## At saturation

`windlass-load peers --nodes 3 --shrink-pause 0s`, on a small machine, twice in turn. CPU runs until everything is flushed and compacted.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Million points per CPU-second, 10 tables | 10.3–10.4 | 6.6–7.0 |
| The same, 80,000 tables | 8.2–8.3 | 5.4–6.2 |
| 10 tables, four times as long (`--samples 480`), one run | 8.4 | 8.1 |
| Million points a second, 10 tables | 44–48 | 40–43 |
| Bytes a point in segments, 10 tables | 1.16 | 0.96 |
| One client, one line at a time, p50 ms | 1.9–2.2 | 1.6–1.8 |
| Latest reading; one field of one device, p50 ms | 1.1–1.5; 0.7–0.8 | 1.2–1.4; 0.5–0.6 |
| Average per minute of 60,000 devices, p50 ms | 18 | 9–10 |

**A short bulk load costs half as much CPU again as in 0.3.0.** Nearly half of the difference is the first touch of more memory.

Rows shaped like TSBS's, of 10 tags and 10 integers (`python tests/clients/time_tsbs_ingest.py --rows 4000000`, early, on a crowded large machine): 2.7 million points
per CPU-second and 5 million a second. That is 1.1 times ClickHouse's points per CPU-second, as for 0.3.0, and a **miss** of 4 times. Every row carries its whole series key to the store.

## Queries

`python tests/clients/time_fleet_queries.py` asks one node, DuckDB and ClickHouse about 32 million rows, and compares their answers. The figure is the geometric mean of Windlass's time over the faster
peer's, on a small machine, early. [The journal](parallel-queries.md) has each query.

| Queries | 0.3.0 | 0.4.0 |
|---|---|---|
| 5 on servers | 1.22 | 0.63 |
| 4 on trucks | 1.10 | 0.55 |
| 12 of an analyst | 27.6, with 4 refused | 2.55 |
| Mean of the three (target 0.5) | 3.33 | 0.96 **miss** |

Queries that need whole rows run on the asking node alone. An InfluxQL panel of one device costs a node 1.1 ms of CPU, where it cost 5.0
([method](influxql-engine.md)).

## The store

`cargo bench -p windlass-store -- slots` puts 100 kB every 6 ms to three synced replicas. Both releases ran side by side on a small machine.

| For each put | 0.3.0 | 0.4.0 | Limit |
|---|---|---|---|
| CPU of the store; of the client, µs | 1,873; 401 | 1,722; 197 | 420 to 530 for two bare syncs |
| p50, ms | 3.1 | 2.8 | |
