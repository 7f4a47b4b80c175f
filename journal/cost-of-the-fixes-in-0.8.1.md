# What the fixes of 0.8.1 cost

Release builds of 0.8.0 and of 2d1074c9 ran in turn, three times each, on 32 idle AMD EPYC cores. Both used the profile of 0.8.0.

```sh
windlass-load run --history-interval 1h --audit-every 50 --scale 1 --roll --duration 40s --warm-up 10s --seed 1
```

| 3 million points a second through a roll | 0.8.0 | 2d1074c9 |
|---|---|---|
| Cores of nodes and store | 2.50, 2.30, 2.35 | 2.37, 2.36, 2.31 |
| Acknowledgement in restarts, p99, ms | 15.7, 13.2, 13.6 | 14.0, 14.0, 14.3 |
| The same with new schema | 29.8, 27.5, 27.5 | 28.3, 29.1, 29.1 |
| A device's latest reading in restarts, p99, ms | 7.8, 7.6, 8.0 | 7.7, 7.8, 8.1 |

So the main job costs no more. No answer was wrong. Both builds miss the target of 5 ms for the last row.

That load has no statements, feeds or PostgreSQL clients, and these costs are not measured:

| Change | Known so far |
|---|---|
| A statement on a view or a table without time takes two entries of the catalog | A tester saw 20 to 35% fewer `UPDATE`s a second, in single runs on a crowded machine |
| Untyped parameters take one more plan | |
| A failover takes one more get and one more entry | |
| A restore or an undelete waits for a backup's pin | About 60 s after a backup that was killed |
| CSV has a new writer | |

## Later fixes

The same benchmark, in two more series. No request failed, and no answer was wrong.

| | 0.8.0 | 7efaf19c | 0.8.0 | 356a868c |
|---|---|---|---|---|
| Cores | 2.44, 2.65, 2.40 | 2.52, 2.38, 2.71 | 2.14, 2.27, 2.80 | 2.23, 2.56, 3.15 |
| Acknowledgement, p99, ms | 15.4, 14.8, 15.4 | 14.9, 14.2, 15.6 | 13.4, 13.9, 17.0 | 13.8, 15.4, 21.5 |
| With new schema | 30.8, 30.8, 28.9 | 30.8, 29.4, 34.6 | 27.1, 29.8, 35.3 | 28.0, 32.8, 43.3 |
| Latest reading | 8.2, 8.5, 8.9 | 7.8, 8.0, 8.6 | 7.3, 7.2, 9.0 | 7.3, 8.8, 12.2 |
| Listings a second | 35, 33, 33 | 65, 55, 55 | 34, 33, 43 | 54, 54, 65 |

In the second series the host grew more crowded with every run, and 356a868c ran second in each pair. It took 4 to 13% more CPU, and how much of that is its own is not known.

### The listings

The fixes cost one more listing each time that a shard changes its owner. The new owner lists the shard's earlier manifests, so as to notice an old copy of one (`unless_replaced` in
crates/shard/src/claim.rs). A roll moves each of the benchmark's 400 databases away and back, which makes 800 listings in its 40 s: the 20 a second that were seen. The sweep's second listing had been suspected, wrongly.

A proxy before MinIO counted them by prefix, on 6 nodes with 100 databases under a light mix, in one run of each build:

| Listings of | In 15 s of calm: 0.8.0 | 4e38845c | In a restart of every node: 0.8.0 | 4e38845c |
|---|---|---|---|---|
| `past/DATABASE/version/SHARD/` | 0 | 0 | 0 | 200 |
| `past/DATABASE/replaced/SHARD/` | 0 | 0 | 202 | 200 |
| All others | 4 | 3 | 101 | 78 |

It stays. It runs beside the manifest's read, so a takeover waits no longer, and without it deleted rows can come back.

## A true roll

One run rolled 10 nodes and the store from 0.8.0 to 2d1074c9 under a tenth of that load, in debug builds beside other tests. No answer was wrong, no request to a ready node
failed, and 135 million points were audited. Two targets for latency were missed: 34 ms with new schema, and 5.8 ms for a device's query.
