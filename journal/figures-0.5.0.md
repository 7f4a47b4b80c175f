# The figures of release 0.5.0

The performance page of that release, kept for the figures that have not been measured since.

A **point** is one field value. Every figure for a cluster counts all of its processes, the store's three synced replicas
included, on data made from a new seed. A figure is from one run unless it is a range or a list. **Miss** marks one that is short of its target.
Figures of 0.5.0 are from builds up to about two hours before its last change, unless a commit is named. Only those marked "with the profile" had its
[profile-guided optimisation](../CONTRIBUTING.md#the-release-builds-profile).

| Machine | What it is |
|---|---|
| Large | A virtual machine with 32 AMD EPYC cores and one disk. The load tool runs on it too |
| Small | The same with 8 cores, on a busy host. Its speed drifts by up to twofold, so compare only within a row |
| Fleet | 150 machines of one core, and 6 of four for the store. Their traffic goes through tunnels on their own cores, so a node is full at about a quarter of its core. A round trip takes about 3 ms |

Build with `cargo build --release --workspace`, which puts `windlass-load`, `windlass-storm`, `windlass-age` and `windlass-check` beside `windlass`.
`--binary` runs another release. The journal has what was last measured on [0.4.0](figures-0.4.0.md) (a rollback under load, storms with S3's latency) and on
[0.3.0](figures-0.3.0.md) (other databases beside Windlass, cold starts, replay, export formats, power cuts, bulk scaling).

## The Brightwater mix

The main job: 60,000 devices write 3 million points a second to 80,000 tables, with 50 new columns and 500 checked queries
a second, while 6 nodes restart one at a time over 3 store processes. Latency counts from when a request was due.

```sh
windlass-load run --scale 1 --roll --duration 100s --warm-up 20s --history-interval 10m --audit-every 10
```

The releases ran in turn, three times each, with the profile. No run had a wrong answer or a failed request.

| Large machine, idle; 0.5.0 at `5ea59a3` | 0.3.0 | 0.5.0 | Target |
|---|---|---|---|
| Cores: median (range) | 2.29 (2.15–2.35) | 1.88 (1.82–1.99) **miss** | Half |
| Acknowledgement p50, ms | 23–24 | 5.9–6.4 | |
| p99 between restarts; during them | 47–48; 47–48 | 12.5–13.3; 13.4–15.0 | 15 |
| The same with new schema | 52–55; 52–54 | 24–26; 28–29 | 30 |
| Slowest in restarts, ms | 89–127 | 45, 47, 135 **miss** in one | 100 |
| Device query p99, ms | 5.5–6.0 | 5.8–6.4 **miss** | 5 |
| Table-wide query p99 between restarts; during them | 9.4–11; 11–13 | 11–12; 12–13 | 20 |
| A node's peak memory, median, MiB | 597 | 695 | |

| Small machine, `--duration 90s --history-interval 20m` | 0.3.0 | 0.4.0 | 0.5.0 | Target | Limit |
|---|---|---|---|---|---|
| Cores | 2.73–2.84 | 2.54–2.77 | 2.16–2.40 **miss** | Half | 0.73 with no work on points |
| Acknowledgement p99, ms | 50–51 | 22–27 | 13.6, 13.8, 21.5 **miss** in one | 15 | 11.6 |
| The same with new schema | 60–62 | 39–54 | 31–45 **miss** | 30 | |
| Slowest in restarts, ms | 96–163 | 58–101 | 73, 88, 108 **miss** in one | 100 | |
| Device query p99, ms | 8.9–9.2 | 11–16 | 7.1–12 **miss** | 5 | 2.6 |
| Site or table-wide query p99, ms | 11–12 | 13–19 | 9.7–15 | 20 | |

The limits are those of [a skeleton](../experiments/write-path-skeleton/README.md) that only moves and syncs the same messages. The CPU
goes to many short wake-ups with cold caches, and [no one function dominates](cold-code.md).

Variations without a roll, on small machines:

| Flags | Figure | 0.5.0 | Target | Computed |
|---|---|---|---|---|
| `--scale 0.5 --small-requests`: 8,600 writes a second, with the profile | Cores over those of 0.3.0, three runs in turn; acknowledgement p99, ms | 0.65 **miss**; 9 to 14. A slower machine gave 0.9; 21 to 23 | A third; 15 | |
| `--nodes 60` | Cores over those of 6 nodes, on an earlier build and a full machine | 1.62 **miss** | 1.3 | |
| `--nodes 60 --s3-like` | Acknowledgement p99; with new schema, ms | 221; 432 **miss** | 250; 400 | 202; 340 |
| | Device query p99, ms; S3 requests, $ a month | 79; 1,216 | 100; 1,500 | 56; 1,140 |
| `--hot-database` | Acknowledgement p99, ms | 17 **miss** | 15 | |
| `--nodes 30`, with [two tiers](../docs/operate/two-tiers.md) on a stand-in for S3 | Its requests, $ a month, over four minutes | 150 | 300 | 185 with steady compaction |

## Recovery

`windlass-load run --scale 1 --pause` pauses each node in turn for 3 s, and times requests to the others. Three runs on a small machine:

| Slowest, ms | 0.5.0 | Target | Limit |
|---|---|---|---|
| Write | 371, 516, 606 **miss** in two | 500 | 230 of timers, a seal and a commit |
| Write with new schema | 410–590 | 1,000 | |
| Query | 930, 967, 1,106 **miss** in one | 1,000 | 250 of timers, and 250 to 640 to apply the rows again |

A paused store leader holds puts up for 220 ms, and a killed one for 58 to 136 (`cargo bench -p windlass-store -- pauses`, and `failover`).
`windlass-check recover` times other faults.

## Upgrades

`windlass upgrade roll` on a cluster of `up`, under the mix, on a crowded large machine with a debug build:

| | Result | Target |
|---|---|---|
| 150 node processes from 0.4.0, `--scale 0.05` | 100 s, and no failed request | 5 minutes |
| False alarms on a sound release, 3 nodes | 0 of 10 rolls, of 43 to 47 s each | |
| A release that stands still for 60 ms of every 75 | Turned back after 23 s, with one node touched | A minute |

A release that is only half as slow again passes.

## On 150 machines

```sh
windlass-load mix --url URLS --scale 1 --history-interval 3600s --gates many-machines --seconds run.jsonl
```

Quantiles are the medians of each second's, and ranges are over stretches of 5 or 10 s. No run had a wrong answer, and every audit that ran found all its points.

| The mix, steady, with the profile | 0.3.0 | 0.5.0 | Target | Skeleton |
|---|---|---|---|---|
| Cores of the nodes; of the store | 7.9–8.3; 2.3–2.5 on another day | 4.9; 1.3 **miss** | A quarter | 0.9 in all |
| Acknowledgement p50; p99, ms | 22–27; 86–115 | 21–26; 56–73 **miss** | p99 40 | 16; 43 |
| With new schema, p99 | 131–171 | 109–154 **miss** | 75 | |
| Latest reading p99, ms | 29–53 | 23–32 **miss** | 25 | 18 |

One run went through a whole upgrade under the mix, at `5ea59a3`. The nodes restarted on a timer with `--grace 1s`, so `upgrade roll` has not driven separate machines.
`windlass-check observe` watched from the store's roll on, and found no violation. A run on an earlier build gave much the same.

| Stage | Failed attempts | Acknowledgement p99; slowest, ms (targets 40, 300) |
|---|---|---|
| The nodes roll from 0.3.0, one every 0.4 s, and then the store | 0 | 94–133; 1,360 **miss** |
| A node is paused for 90 s | 98, at once. Those that were logged got 504 at other nodes | 116–124; 5,243 |
| The level rises past it, under a raced storm | 5 | 149–249; 2,163 **miss** |
| The node wakes, and the store's level rises | 0 | 77–130; 561 **miss** |
| Ten nodes are cut off for 12 s, from the clients too | 153, with those that were sent to them | 86–89; 5,210 |
| A store machine loses power | 0 | 87–103; 1,020 |

In another run a whole zone was cut off for 40 s: 50 nodes, and two store processes of six. The other zones failed 2,856 attempts in about 10 s, and the slowest write took 10.6 s.
That is a **miss** of no failed request. Latency was then as before, and nothing was lost.

**Load that jumps fails requests until streams have divided, and 30 million points a second is more than this fleet can take.** The steps below
are the mix at `--scale 4` and `10`, in as many `--parts`, of which all but one start together. [The journal](the-fleet.md) says what gives way.

| | Result | Target |
|---|---|---|
| From 3 to 12 million points a second | 48 failed attempts, within 10 s. Then p99 63 to 98 ms, on 12.8 cores of nodes **miss** | None; the gates in 5 s |
| From 3 to 30 million | 14 million are saved, and the rest mostly get 503. It does not recover while that lasts **miss** | The same |
| The whole mix at once on a new cluster | From 0 to 238 failed attempts, within 10 s | |
| With S3's latency (`windlass store --latency 50,15`): the first 20 s | 2,514 failed attempts **miss** | None |
| The same, afterwards | Acknowledgement p99 330 to 370 ms in most seconds, and 672 over the whole minute; $2,079 a month **miss** | 250 ms; $1,500 |

## The catalog

`windlass-storm raced` adds 5,000 columns a second in about as many small requests, each raced by several nodes and some by all.

| Setup | Adding writes: p99, ms | Other databases' p99, over calm | Failed attempts | Targets |
|---|---|---|---|---|
| The fleet, during the upgrade above | 1,483; median 100 **miss** | 1.4, over a calm before the level rose **miss** | 1,504 of 221,000, about the paused node's share | 100 ms; 1.25; 0 |
| The fleet after the mix, with one machine lost, `--tables 8000 --columns 500000` | 3,047; median 66 **miss** | 61 **miss** | 915 of 124,000 **miss** | |
| The same on a new, whole fleet, an earlier build | 803 **miss** | 4.75 **miss** | 0 | |
| `--nodes 60`, small machine, an earlier build | 60 | 3.0 **miss** | 0 | |

On the fleet the limit is the messages that the coordinator and the hottest table's writer can take on one core. 0.3.0 had a p99 of 8 s there.

## Overload

`windlass-load stress SCENARIO --nodes 3 --duration 20s`, on a small machine. No node was evicted.

| Scenario | Figure | 0.5.0 | Target |
|---|---|---|---|
| `overload --cores 1` | Goodput at three times the capacity of 9.9 million points a second; at the 3.6 times that the tool could offer | 53%; 41% **miss** | 85%; 75% at five times |
| | Median time to a 503; attempts that timed out or got 504 | 16 to 31 ms; 0 | 0 |
| `backfill --cores 6` | A small tenant's p99 over calm, for writes; queries | 2.8; 2.0 **miss** | Twice |
| `heavy-queries --cores 6` | The same | 1.4 to 1.8 | Twice |
| `outage --cores 1` | The backlog drains at | 93% of the capacity | 85% |
| | Other databases stop failing after; their p99 meanwhile | 2 s; 187 ms **miss** | Gates in 5 s |
| `step --nodes 6 --cores 6` | Tenfold, to 28 million points a second: failed attempts; p99 from 5 s on | 0; 28 ms **miss** | 0; 15 ms |
| `hot-table`, the same | To 13 and 18 million | 0; 223 and 55 ms **miss** | 0; 15 ms |

Refusing a body of 200 kB takes 0.25 ms and saving it 1.05, which limits goodput to 60% at three times the capacity. **0.4.0 kept a larger share,** 78%, of a capacity of about 6 million.

## At saturation

`windlass-load peers --nodes 3 --shrink-pause 0s`, on a small machine, in turn. CPU runs until everything is flushed and compacted.

| | 0.3.0 | 0.4.0 | 0.5.0 |
|---|---|---|---|
| Million points per CPU-second, 10 tables | 8.1–8.2 | 5.7 | 6.7–7.6 |
| The same, 80,000 tables | 6.9 | | 7.0 |
| Million points a second, 10 tables | 36–38 | 33 | 33–40 |

Rows shaped like TSBS's, of 10 tags and 10 integers (`python tests/clients/time_tsbs_ingest.py --rows 4000000`, on 8 cores of a crowded large machine): 3.7 million points
per CPU-second and 14 to 17 million a second. That is 1.8 times ClickHouse's points per CPU-second, and a **miss** of 4 times. Hot loops would allow 17 million per CPU-second;
[the rest](packed-rows.md) is the first touch of memory, wake-ups and cache misses.

`windlass write` loads a CSV file of a time, a tag and two fields at 5.0 to 6.6 million points a second if it has 2 million rows (target 5), and at 2.5 to 3.5 if it has 200,000 (**miss**).

## Queries

`python tests/clients/time_fleet_queries.py` asks one node, DuckDB and ClickHouse about 32 million rows, and compares their answers. The figure is the geometric mean of Windlass's time over the faster
peer's, on small machines. The journal has [the first design](parallel-queries.md) and [what followed](rows-by-runs.md).

| Queries | 0.3.0 | 0.4.0 | 0.5.0 |
|---|---|---|---|
| 5 on servers | 1.22 | 0.63 | 0.79 |
| 4 on trucks | 1.10 | 0.55 | 0.45 |
| 12 of an analyst | 27.6, with 4 refused | 2.55 | 1.01 |
| Mean of the three (target 0.5) | 3.33 | 0.96 | 0.71 **miss** |

Five queries are over the bound of 1.5, and the worst is at 2.8 (**miss**). A row costs 15 to 18 ns on its way into Arrow, and queries that need whole rows run on the asking node alone.
A mean of each device by the hour is a fifth slower than in 0.4.0, for a cause that was not found. An InfluxQL panel of one device costs a node 1.1 ms of CPU
([method](influxql-engine.md)).

## Rollups

`python tests/clients/time_rollups.py`, on a small machine. The device has readings a second apart, and the site's 100 turbines a minute apart.

| Median, ms | Raw rows | A ten-minute rollup | Target |
|---|---|---|---|
| A device's month: mean and maximum by the hour | 7.4 | 3.0 | 5 |
| The same by ten minutes; `increase` and `stddev` by the day | 9.5; 17 | 6.1; 8.4 **miss** | 5 |
| A site's year: mean by the day | 35 | 12 | 50 |
| The same: `increase` by turbine and month | 149 | 117 **miss** | 50 |

Such a rollup on every database adds 5.5% to the mix's CPU at `--scale 0.02`, and 7.4% to its compacted bytes (`python tests/clients/cost_of_rollups.py`; both targets are 10%).

## At age

`windlass-age --commits-per-day 2` compares 3 nodes that hold a day of the mix at `--scale 0.02` with 3 that hold a year, on a small machine. Only the last hour is real:
the year's 142,000 segments hold a row each, and its catalog is mostly stand-in keys. [The journal](volumes.md) has the method.

| Median of 7 rounds | A day | A year | Ratio (target 1.5) |
|---|---|---|---|
| Cold start; takeover, ms | 158; 30 | 195; 21 | 1.24; 0.72 |
| Flush, ms | 13 | 15 | 1.18 |
| A device's latest reading; a site's last hour, ms | 1.3; 1.9 | 1.2; 1.7 | 0.92; 0.86 |
| Memory of a node, MB | 32 | 33 | 1.02 |
| Memory of a store process, which holds every key | 125 | 356 | 2.85 **miss** |

403 million points of the mix, a second apart, take 1.22 bytes each (`windlass-load mix --scale 0.02 --history 112m --history-interval 1s --preload-only`). The gate is 1.27, and the aim of 1.0 is a **miss**.

## The store

`cargo bench -p windlass-store -- slots` puts 100 kB every 6 ms to three synced replicas. Side by side on a small machine, a put costs the store 1.5 to 2.1 ms of CPU, and 2.1 to 2.9 in 0.4.0.
Two bare syncs cost 0.47.
