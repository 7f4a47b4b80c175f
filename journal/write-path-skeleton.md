# Four write paths, measured as skeletons

Before the write path was rebuilt, its rival designs were built with nothing in them but their messages and syncs. That gave each
design's floor, and a choice that did not rest on argument. The machines were shared and their speed drifted twofold, so CPU is
compared only between runs made in turn. Most figures are from one run.

## The problem: in 0.3.0, cost follows messages and nodes, not points

The Brightwater mix on 6 nodes, 1.25 cores by `perf`. The floors are estimates from bare system calls and from our cost at saturation.
Their sum is too low: the last section has the measured one.

| Stage | Cores | Floor |
|---|---|---|
| Store: Raft, syncs, its S3 front | 0.25 | 0.10 |
| Queries: up to 1.3 ms each in the cluster, against 0.03 to 0.1 ms in a hot loop | 0.22 | 0.05 |
| Parking and waking threads: 8.7 context switches a request | 0.20 | in the hops |
| HTTP | 0.12 | 0.055 |
| Parsing, resolving, splitting | 0.10 | 0.05 |
| Peer messages | 0.10 | 0.065, or 0 if a request arrives at its owner |
| Inflating, memtables, flushes | 0.10 | 0.08 |
| Tail reads | 0.08 | 0.03 |
| WAL encoding and the S3 client | 0.05 | 0.01 |
| Catalog and probes | 0.03 | 0.01 |
| **All; work on points is 16% of it** | **1.25** | **0.45** |

| The same mix on | Cores | WAL puts a second | Schema loads a second | Acknowledgement p99, ms |
|---|---|---|---|---|
| 6, 30, 60 processes, in turn on a slow host | 2.2, 4.6, 6.3 | 170, 1,030, 1,910 | 380, 2,840, 4,570 | |
| 6 processes on an idle 8-core machine, with a roll | 1.43 to 1.71 | 250 puts in all | | 45; 47 to 50 with new schema |
| 150 one-core machines and 6 for the store, with a roll | 7.8 | 1,700 puts in all | | 64; 115 with new schema |

- A put costs 0.83 ms of CPU, 16 context switches and 1.8 syncs. A bare write and sync of 100 kB costs 0.09 to 0.16 ms.
- `--wal-linger 5ms` gives a p99 of 13 ms today, for 46% more CPU. Each node lingers alone, so puts grow with the nodes.
- Stand-ins, which overlap: one node for everything saves 35%, no queries 30%, `--threads 1` 11%.
- Small requests are dear. The mix has about 1,200 writes a second. With about 17,000, and 4.3 million points, 6 nodes took 8.1 cores and had a p99 of 1 s through a roll.
- Every node is pushed every entry and loads every table's schema. Idle, 60 nodes burn 0.39 cores, mostly on probes.
- One node with the whole mix stalls for 1 to 3 s, probably when its WAL reaches 1 GiB and all its shards flush at once.

## Two designs for the write path

Both put many nodes' writes into a few shared WAL streams, so that syncs and the S3 bill follow bytes and not nodes. On the bundled store an append should
go over a standing channel, share one sync, and bring the fence's proof back in its reply. On S3 a few members put for the rest.

| | A. The owner logs | B. The receiver logs, the owner follows |
|---|---|---|
| Path | Receiver, owner, stream, check, as today | Receiver, stream. Owners apply the stream in order, afterwards |
| Order and P6 | The epoch, batch IDs and verdicts, as today | The position in the database's stream; a request ID makes a resend apply once |
| A query | Asks the owner | Learns the stream's end, and the owner answers once it has applied that far |
| A slow, paused or moving owner | Holds up writes until the failover, 2.2 s | Holds up no write. Another node could answer from the stream and the segments |
| A request for many shards | Waits for the slowest owner; may be half saved | One append; all or nothing |
| A sudden hot table | Must split before it can be taken | Is taken at once, and splits while a backlog lasts |
| Drops, renames, deletes | Race with batches in flight | Can have a position too |
| Risks | Keeps the tail of a fan-out, and handovers in every roll | A stream's writer is a new thing that can pause or saturate. The backlog needs a bound. Queries wait for it. The stream must be fenced by the catalog, so that a stale node cannot append after its eviction |

[The models](../models/README.md) give B's rules in full.

## Measured as skeletons

[The skeleton](../experiments/write-path-skeleton/README.md) moves the mix's messages and syncs them on three replicas, with no work on points and no failover. All ran with `--gap-ms 5 --third-ms 50`, but for the row that says otherwise.
For 6 nodes, each of nine runs on three 8-core machines followed one of 0.3.0. For 150 machines, these are medians of three runs, with two store groups and a round trip of about 3 ms.

| Path | 6 nodes: share of 0.3.0's CPU | Write p99, ms | 150 machines: cores | Write p50 / p99, ms | Query p99, ms |
|---|---|---|---|---|---|
| A: the owner logs | 0.29 (0.22 to 0.42) | 12 | 1.10 | 13 / 34 | 15 |
| B, with the store ordering appends | 0.25 (0.20 to 0.41) | 10 | 0.86 | 11 / 31 | 21 |
| The same, with a gap of 2 ms and all replicas fed at once | | | 1.04 | 8 / 22 | 19 |
| B, with a member as the writer (`--path d`) | 0.25 (0.20 to 0.35) | 12 | 0.87 | 13 / 35 | 18 |
| The same, reading the tail before each put | 0.28 (0.19 to 0.37) | 12 | 0.92 | 16 / 43 | 18 |
| 0.3.0, with no roll; on 150 other machines, where A took 1.24 cores and B 0.97 | 1 (1.8 to 2.7 cores) | 59 | 11.0 | 31 / 91 | 34 |

- The worst runs on 150 machines had a write p99 of 63 ms. On a crowded host the skeleton missed 15 ms in a third of its runs.
- A member as the writer costs no more CPU than a store that orders appends, and one more round trip. The read before the put costs another. So keep one protocol, and try to hide that read.
- With an owner paused for 2 s, A's slowest write took 2 s and B's 15 ms. Queries to that owner waited on every path.
- Work on points adds about 0.16 of 0.3.0's CPU, and queries 0.04 to 0.18. From B's best of 0.21 (with `O_DIRECT`, on a quiet host) to the 0.28 above, **the floor is 0.41 to 0.62.**
- Nearly all of the skeleton's cost is waking threads: an echo takes 67 to 105 µs on an idle core, and 10 to 12 on a busy one. Packed on one core it took 0.56, against 0.97 on ten (one run each).
- Each change alone, on B with 6 nodes: a gap of 5 ms for 2, −11%; the third replica every 50 ms, −8%, but it then hides no slow disk; `O_DIRECT`, −5%; no queries, −30%;
  four threads a node, +22%; a second store group, +26%. Pushing rows at once costs nothing there, and 11 to 16% on 60 nodes.
- From 6 processes to 60, B grows 1.2 times and A 1.47. With 17,000 small writes a second, B takes 1.4 to 1.8 cores on 6 nodes and 2.4 to 2.8 on 60; A takes 1.7 to 2.4 and 5.6 to 6.1.

## The choice

B with a member as the writer. It costs no more than A on 6 nodes, less on 150, and a third to a half of A on 60 nodes under small
writes. A paused owner holds up no write. It is one protocol on every store, where a store that orders appends would be a second
protocol with a second change-over. Its price is one more hop, a read of the tail, and queries that wait for a mark.
