# The figures of 0.7.0

Commit `90017bc`, without a build profile, on an idle virtual machine of 32 AMD EPYC cores. [Performance](../docs/performance.md) defines the terms.

## The Brightwater mix

The main job: 60,000 devices write 3 million points a second to 80,000 tables, with 50 new columns and 500 checked queries a second, while 6 nodes
restart one at a time over 3 store processes. Each run has a new seed, and latency counts from when a request was due.

```sh
windlass-load run --scale 1 --roll --duration 60s --warm-up 15s --history-interval 30m --audit-every 10
```

| The releases in turn | 0.6.0 | 0.7.0 | Target |
|---|---|---|---|
| Wrong answers; failed requests | 0; 0 | 0; 0 | 0 |
| Cores | 2.10, 2.08, 1.98 **miss** | 2.05, 2.16, 2.11 **miss** | 1.15 |
| Acknowledgement p99, ms | 15.04, 14.7, 15.5 **miss** in two | 14.7, 15.6, 15.5 **miss** in two | 15 |
| The same with new schema | 30.1, 28.9, 34.8 **miss** in two | 28.2, 28.0, 29.3 | 30 |
| Slowest acknowledgement in restarts, ms | 68, 68, 123 **miss** in one | 58, 78, 110 **miss** in one | 100 |
| Device query p99, ms | 7.0, 6.8, 6.6 **miss** | 7.1, 7.1, 7.5 **miss** | 5 |
| Site or table-wide query p99, ms | 10.8, 10.1, 10.0 | 10.9, 9.9, 10.5 | 20 |
| A node's peak memory, MiB | 704, 671, 618 | 670, 626, 646 | |

No run passed every gate, and those for the growth of memory and backlogs need a longer run.
The releases' ranges overlap, except that device queries were a little slower in every run of 0.7.0.
The median acknowledgement takes 6 ms. The CPU goes to many short wake-ups with cold caches, and [no one function dominates](cold-code.md).

## An upgrade under the mix

Ten nodes and then the three store processes restart from 0.6.0 into 0.7.0. Afterwards all 1.41 billion points are audited.

```sh
windlass-load run --binary OLD --upgrade-to NEW --nodes 10 --scale 1 --roll --roll-store --duration 100s
```

| | Result | Target |
|---|---|---|
| Wrong answers; failed requests | 0; 0 | 0 |
| Cores; a node's peak memory, MiB | 2.34; 845 | |
| Acknowledgement p99; with new schema, ms | 16.0; 32.4 **miss** in both | 15; 30 |
| Slowest acknowledgement in restarts, ms | 84 | 100 |
| Device query p99, ms | 8.6 **miss** | 5 |
| Site or table-wide query p99, ms | 11.2 | 20 |

## The utility mix

`--utility` adds four fleets to the Brightwater mix. At `--scale 1` the whole has 32 million devices, and about 30 million points and 5,000 queries a second.

| Fleet | Devices | Shape | Million points a second |
|---|---|---|---|
| Phasor units | 3,000 | 40 fields at 60 Hz, sent ten times a second | 7.2 |
| Battery racks | 15,000 | 1,000 fields each second | 15 |
| Home systems | 2 million | 20 fields every 10 s, in brokers' batches | 4 |
| Meters | 30 million | 6 fields every 15 minutes, all sent in the next minute | 0.2 |

| Flag | Effect |
|---|---|
| `--analysts N` | So many clients export and aggregate throughout; 2 by default. The gate for cores needs 0 |
| `--catch-up` | Two fifths of these fleets' senders send ten minutes of backlog, which triples the load |
| `--lose-zone` | Every third node and store process is paused for 20 s |

**Windlass does not carry the whole of it on this machine.** All but the last of these figures are at a fifth of the size, 6.4 million points a second, on 6 nodes.
Their 0.7.0 is an earlier build, which still had the old write path beside streams. [The journal](utility-benchmark.md) has the design.

```sh
windlass-load run --utility --scale 0.2 --analysts 0 --duration 60s --history-interval 30m --audit-every 10
```

| Calm, the releases in turn | 0.6.0 | 0.7.0 | Target |
|---|---|---|---|
| Cores | 4.93, 5.65, 6.41 | 5.09, 6.08, 5.63 | 8 for the whole, which would take about 28: **miss** |
| Acknowledgement p99, ms | 34, 27, 24 | 35, 17, 37 | 50 |
| Latest row p99, ms | 9.9, 10.8, 8.9 | 9.9, 8.8, 10.5 | 25 |

| 0.7.0 with | Result | Target |
|---|---|---|
| `--catch-up --cores 8` | 16.2 million points a second were saved. 20,740 live attempts got 503, and live writes had a p99 of 2.6 s **miss** | None refused; 250 ms |
| `--lose-zone --cores 8` | No request to another zone failed. Writes took up to 0.47 s, and queries up to 3.3 s **miss** | None fails; 1 s |
| `--scale 1` | The tool and the cluster need 40 cores of 32. 5.3 million attempts failed, and the median write took 50 s **miss** | None fails; p99 50 ms |

That last run says nothing about correctness. It counted 201,955 requests or audits as wrong, when the tool did not yet tell an abandoned request from a wrong answer.

## Historian arithmetic

`python tests/clients/time_historian.py 200 20000` asks three nodes of `$WINDLASS_BINARY` about 4 million rows of 200 devices. [The aggregates](../docs/use/historian.md)
go by device and hour, and the fleet's range covers four fifths of the rows. Each figure is the median of five requests to one cluster, in ms.

| Query | A device's hour: 0.6.0 | 0.7.0 | The fleet: 0.6.0 | 0.7.0 |
|---|---|---|---|---|
| `avg`, for comparison | 3.3 | 4.0 | 18 | 15 |
| `increase` | 4.2 | 8.7 | 22 | 36 |
| `increase` of a counter that restarts | 4.0 | 7.7 | 25 | 38 |
| The same without buckets | 3.6 | 7.7 | 6.9 | 33 |
| `integral` | 4.8 | 7.3 | 23 | 37 |
| `integral` of a formula | 7.3 | 12 | 95 | 134 |
| `integral` with `max_gap` | | 8.0 | | 102 |
| `time_weighted_avg` by steps, of a noisy value | | 6.4 | | 179 |
| `duration_in` | | 6.6 | | 113 |
| `locf` | 4.8 | 4.5 | 16 | 14 |
| `locf` with `max_gap` | | 4.8 | | 15 |
| `ASOF JOIN` | 7.6 | 6.4 | 1,516 | 1,395 |
| `ASOF JOIN` with `TOLERANCE` | | 8.2 | | 1,451 |
| `latest` | | 4.4 | | 11 |
| `latest` by field | | 5.7 | | 13 |

**`increase` and `integral` take 1.4 to 2.1 times as long as in 0.6.0, and 4.7 times for the fleet without buckets.** They now also read the points on either side
of the range, and those that tell a restart from a dip ([why](historian-arithmetic.md)).
