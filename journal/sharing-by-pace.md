# Sharing a scan by its pace

## The problem

Six nodes answered a power curve no faster than one. The owner computes all of that query, and the table was one shard. Followers could already share a scan, but only
one that had run for half a second over a billion points. A shard of 300 million never qualified, and the wait alone would have held six nodes to 2.3 times.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Lower both thresholds | A shard's points say nothing of one scan's cost. A dashboard on a cold cache would start seven followers |
| Go by the values that the scan plans to decode | Statistics answer some scans for a hundredth of that |
| Helpers that read only segments, beside the owner's memtable | They would not apply the shard's writes, as followers do. It needs a new message and a level |
| Cut by ranges of series | Right for millions of short series, but it also needs a new message |
| **Time the first slices, and hand the scan back if the rest would be long** | The first 20 ms are done twice |

No message changes, so owners of 0.8.1 and their followers take part. Three things must hold:

1. At the pace so far, beginning again in parts saves a quarter of a second.
2. Each part has about a chunk of each series. Otherwise all parts decode the same chunks, and the cluster works several times as hard for nothing.
3. The shard's scans are four times the work of its writes, which each follower has to apply. So a shard under a flood of writes is not shared.

The old rule stays for a scan that shows no pace, since it is still planning or runs in bands.

## Figures

`tests/clients/time_large_fleet.py curve --rows 60000000`: 500 devices in one shard, debug builds, each node's threads pinned to one Xeon core of a crowded machine, the store on loopback.
Seconds, for four queries in a row after a start. The three settings ran in turn, twice. Every answer that was compared equals DuckDB's.

| Setting | First turn | Second turn |
|---|---|---|
| One node | 2.40, 2.37, 2.31, 2.45 | 1.73, 1.41, 1.76, 1.98 |
| Six nodes, before | 1.89, 1.89, 2.01, 1.79 | 1.64, 1.44, 1.77, 1.90 |
| Six nodes, after | 1.14, 0.57, 0.56, 0.47 | 0.60, 0.57, 0.60, 1.88 |

By the medians six nodes are 4.2 and 2.9 times as fast as one, where the target is 4. The 1.14 had cold caches. The 1.88 is unexplained.

## What is left

- With S3's latency, a follower's first part may take longer than the owner would have for the whole. That is not measured.
- Windows, joins and exact percentiles still run at the node that was asked. `lag` needs a scan that gives each row its predecessor in the series.
- Millions of short series are not shared, by the second condition.
