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

## A true roll

One run rolled 10 nodes and the store from 0.8.0 to 2d1074c9 under a tenth of that load, in debug builds beside other tests. No answer was wrong, no request to a ready node
failed, and 135 million points were audited. Two targets for latency were missed: 34 ms with new schema, and 5.8 ms for a device's query.
