# Figures of 0.8.0

A list gives every run in order, and **miss** marks a figure that is short of its target. [Performance](../docs/performance.md) has today's.

0.8.0 is commit `cdb6adf` at feature level 94, with the defaults and no zones, so no shard has an heir. No mix or shape had a wrong answer; the step's count was not kept.

**0.8.0 costs more than 0.6.0 in calm:** by the medians, 14% for the Brightwater mix and 10% for the utility mix. It is steadier in a catch-up and on 150 processes, faster for narrow lines, and slower for wide ones.
Two of its three storms were much slower. [The journal](cost-of-the-redesign.md#at-level-94) has what is known of the causes.

| Scene | Figure | 0.6.0 | 0.8.0 | Target |
|---|---|---|---|---|
| `roll` | The Brightwater mix through a roll, cores | 2.52, 2.24, 2.16 | 2.56, 2.59, 2.42 **miss** | 0.6 times |
| | A write's p99 between restarts, ms | 18.8, 20.6, 15.3 | 37.9, 20.2, 18.7 **miss** | 15 |
| | A latest reading's | 9.2, 7.9, 7.1 | 8.6, 10.0, 8.5 **miss** | 5 |
| | Failed requests | 0, 0, 0 | 0, 0, 0 | 0 |
| `many` | The mix on 150 processes, cores | 7.68, 7.06, 3.99 | 4.40, 4.36, 4.02 **miss** | 2.2 |
| | Failed requests | 15,436; 6,460; 0 | 0, 0, 0 | 0 |
| | A write's p99, ms | 66,060; 43,516; 33 | 67, 69, 56 | |
| `s3` | The same with S3's latency: a write's p99, ms | 228; 62,390; 230 | 228, 218, 228 | 250 |
| | Failed requests | 0; 18,523; 0 | 0, 0, 0 | 0 |
| | Requests, $ a month | 1,405; 2,726; 1,394 | 1,480; 1,299; 1,353 | 1,500 |
| `calm` | A fifth of the utility mix, cores | 5.88, 5.93, 6.12 | 6.77, 6.54, 5.23 **miss** | 1.6 |
| | A write's p99, ms | 41, 37, 33 | 35, 29, 21 | 50 |
| | A latest row's | 40.4, 13.3, 13.9 | 41.0, 30.5, 25.2 **miss** | 25 |
| | Bytes a point in segments | 2.98, 3.05, 2.77 | 1.84, 1.45, 1.66 | |
| `catch-up` | The same with its backlog on 8 cores, million points a second | 8.3, 15.7, 17.7 | 17.7, 17.2, 17.7 | |
| | Failed live attempts | 91,063; 27,540; 0 | 0, 0, 0 | 0 |
| | A live write's p99, ms | 20,709; 7,930; 518 | 100, 159, 71 | 250 |
| `overload` | 10 nodes on 2 cores: capacity, million points a second | 18.5, 20.1, 19.5 | 16.5, 16.5, 17.6 | |
| | Goodput at three times that | 72, 61, 66% | 70, 78, 70% **miss** | 85% |
| `step` | Share saved after a tenfold step, on 30 nodes of 0.08 cores | 41, 67, 69% | 60, 53, 73% **miss** | 95% |
| `storm` | 5,000 raced columns a second on 150 processes: p99, ms | 120, 131, 115 | 582; 59; 2,851 **miss** in two | 100 |
| | Failed attempts | 0, 0, 0 | 0, 0, 3 | |
| `devices` | 60,000 connections: thousand lines saved a second | 32.6, 43.0, 33.6 | 36.6, 44.7, 54.3 **miss** | 60 |
| | Their p99, s | 3.3, 4.0, 2.6 | 3.4, 2.8, 2.4 **miss** | 0.05 |
| `shapes` | Million points per CPU-second, compaction included: one field | 0.90, 1.07, 1.00 | 1.61, 1.54, 1.63 **miss** | 3 times |
| | Two fields | 1.79, 1.86, 1.71 | 2.59, 2.51, 2.75 **miss** | 3 times |
| | TSBS's lines | 5.61, 5.54, 5.61 | 4.78, 5.16, 5.42 **miss** | 2.2 times |
| | 50 fields | 8.01, 8.83, 9.52 | 5.89, 7.98, 6.57 **miss** | 1.4 times |

## Method

The machine is a virtual one with 32 AMD EPYC cores, and the load tool runs on it too. The releases ran in turn, three times each, with new seeds.
Three scenes ran at once, on separate cores and one disk, so the figures compare only with each other. Latency counts from when a request was due.

```sh
cargo build --release --workspace
experiments/cost-of-rows/all.sh target/release                # every scene
experiments/cost-of-rows/compare.sh target/release calm -     # one of them
```

| Scene | Cores | Load |
|---|---|---|
| `roll` | 8 | `windlass-load run --scale 1 --roll`, for 40 s |
| `many`, `s3` | 8 | `windlass-load run --scale 1 --nodes 150`, for 20 s; the second with `--s3-like` |
| `calm` | 16 | `windlass-load run --utility --scale 0.2 --analysts 0`, for 20 s |
| `catch-up` | 16 | The same with `--catch-up --cores 8` |
| `overload` | 8 | `windlass-load stress overload --times 3 --nodes 10 --cores 2` |
| `step` | 8 | `tools/load/small_nodes.py --seconds 10 40 10` |
| `storm` | 8 | `windlass-storm raced --nodes 150 --tables 8000 --columns 500000`, for 20 s and with no quota for a node |
| `devices` | 16 | 60,000 connections to 6 nodes each send a line of 50 fields a second. Only statuses are checked |
| `shapes` | 16 | `windlass-load shapes --nodes 3 --lines 15000000` |

## The change feed

Under the whole mix on 6 nodes, on one machine of 32 cores, a row is delivered within 31 to 35 ms of its acknowledgement at p99. 100 filtered consumers add 22 to 41% to the cluster's CPU,
and 26 to 53% if all follow the busiest database. `tools/load/feed.py` measures both.

## Last measured on 0.7.0

| Subject | Headline | Target | Command |
|---|---|---|---|
| [An upgrade under the mix](figures-0.7.0.md#an-upgrade-under-the-mix) | No wrong answer or failed request; the slowest acknowledgement took 84 ms | 0; 100 ms | `windlass-load run --binary OLD --upgrade-to NEW --nodes 10 --scale 1 --roll --roll-store` |
| [The whole utility mix](figures-0.7.0.md#the-utility-mix) | The tool and the cluster need 40 cores of 32, and the median write took 50 s **miss** | 8 cores | `windlass-load run --utility --scale 1` |
| [Historian arithmetic](figures-0.7.0.md#historian-arithmetic) | `increase` over 4 million rows takes 36 ms, and `avg` 15 | | `python tests/clients/time_historian.py 200 20000` |

## Last measured on 0.5.0

Most ran on 8 cores of a busy host. Each link has the full command, the other figures and every miss.

| Subject | Headline | Target | Command |
|---|---|---|---|
| [150 one-core machines](figures-0.5.0.md#on-150-machines) | The mix: 6.2 cores, acknowledgement p99 56 to 73 ms **miss**. They saved 12 million points a second, but not 30 | 40 ms | `windlass-load mix --url URLS --scale 1 --gates many-machines` |
| [S3's latency](figures-0.5.0.md#the-brightwater-mix) | Acknowledgement p99 221 ms; 432 with new schema **miss** | 250; 400 | `windlass-load run --nodes 60 --s3-like` |
| [A paused node](figures-0.5.0.md#recovery) | Slowest write 371 to 606 ms **miss** | 500 | `windlass-load run --scale 1 --pause` |
| [A roll of 150 processes](figures-0.5.0.md#upgrades) | 100 s, and no failed request | 5 minutes | `windlass upgrade roll` |
| [Catalog storms](figures-0.5.0.md#the-catalog) | 5,000 columns a second: p99 60 ms on one machine; 0.8 to 3 s on 150 **miss** | 100 ms | `windlass-storm raced` |
| [Saturation](figures-0.5.0.md#at-saturation) | 6.7 to 7.6 million points per CPU-second. [0.6.0's fixes](cost-of-the-fixes-in-0.6.0.md) added about 9% to a point's cost | | `windlass-load peers --nodes 3` |
| [Fleet-wide queries](figures-0.5.0.md#queries) | 0.71 of the time of the faster of DuckDB and ClickHouse **miss** | 0.5 | `python tests/clients/time_fleet_queries.py` |
| [Rollups](figures-0.5.0.md#rollups) | A site's year: mean by the day 12 ms; `increase` 117 **miss** | 50 | `python tests/clients/time_rollups.py` |
| [A year of data](figures-0.5.0.md#at-age) | A cold start takes 1.24 times that with a day's; a store process 2.85 times the memory **miss** | 1.5 | `windlass-age --commits-per-day 2` |
| [Stored bytes](figures-0.5.0.md#at-age) | 1.22 a point **miss** | 1.0 | `windlass-load mix --preload-only` |
| [The store](figures-0.5.0.md#the-store) | 1.5 to 2.1 ms of CPU for a put of 100 kB | | `cargo bench -p windlass-store -- slots` |

Older still are a rollback under load and storms with S3's latency, of [0.4.0](figures-0.4.0.md), and other databases beside Windlass, cold starts, replay,
export formats, power cuts and bulk scaling, of [0.3.0](figures-0.3.0.md).

## Runs of the simulation

No seed of these runs failed. They were debug builds, at about 0.3 s of CPU for an ordinary seed.

| Seeds | Commit | Writes | Answered queries | Simulated hours |
|---|---|---|---|---|
| `--count 2000` | 2ac41e9 | 309,419 | 152,001 | 23 |
| `--seed 1000000000 --count 4000` | 227a50f | 669,235 | 328,276 | 84 |

A run of that size does not rule out a rarer race. One of the [bugs that it has found](simulation.md#bugs-found)
showed once in 400,000 seeds.

## The store's soak

On commit 34562f4e, `soak.sh` ran for an hour from seed 2001 and passed all 304 seeds. It checked 2.1 million operations and spoiled 4,021 disks.
That was a debug build on a shared AMD EPYC machine with 32 cores.
