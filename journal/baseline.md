# The baseline

Commit `a407610` is the first that runs the main job: clients write line protocol to any node, get a durable
acknowledgement and read it back with SQL from any other, while columns appear and every node restarts in turn.
Later versions are timed against it.

```
windlass-load run --nodes 5 --scale 0.1 --duration 5m --roll --kill --reopen --seed 123122775
```

Five nodes and three store processes on one 32-core AMD EPYC machine. The machine was compiling at a load average
above 100 throughout, so the latencies are upper bounds; the CPU figures are process times.

| Figure | Value |
|---|---|
| Points a second | 299,926 |
| Wrong answers | 0 of 15,500 |
| Failed requests at ready nodes, in the restarts and in the kill | 0 |
| Points audited, and again after stopping everything and running `up` | 200,981,821 |
| Cores | 0.78: nodes 0.40, store 0.38 |
| Acknowledgement p50 / p99 | 23 / 95 ms; p99 129 ms with new schema, which misses the gate of 100 |
| Slowest acknowledgement in the restarts / in the kill | 156 / 205 ms |
| Device query p99 | 53 ms, which misses the gate of 50 |
| Site or table-wide query p99 | 55 ms |
| Peak memory of a node | 328 MiB |
| Bytes a point | 1.61 in segments, 3.67 on one replica's disk |

A build from a few commits later (`5a30191`), on a quiet 8-core machine shared with the load tool, carried the
full mix (no restarts) on 3.69 cores: nodes 2.59, store 1.10. At saturation it took 3.3 million points per
CPU-second with 10 tables and 3.7 million with 80,000. Those are the figures that the speed work started from.
