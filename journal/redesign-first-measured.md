# The redesign, first measured whole

Each part had been measured alone, mostly in hot loops or on a crowded machine. This is 0.6.0 against commit `4cc4a9e` with every unfinished row on, in turn on an idle machine of 32 AMD EPYC cores.
The host took CPU away during 0.6.0's second run and the redesign's third. No run had a wrong answer. **As a whole it is slower than 0.6.0, except for narrow lines.**

| | 0.6.0 | Redesign | Target |
|---|---|---|---|
| The mix through a roll of 6 nodes, cores | 2.00, 3.17, 1.98 | 2.30, 2.16, 2.64 | 0.6 times |
| Its acknowledgement p99, ms | 13.4, 136, 13.1 | 15.0, 14.9, 22.1 | 15 |
| Its device query p99, ms | 6.4, 90, 6.2 | 8.1, 8.5, 12.9 | 5 |
| Its bytes a point in segments | 1.46, 1.42, 1.48 | 1.44, 1.43, 1.43 | 1.0 |
| Million points per CPU-second: one field | 1.02, 0.75, 1.07 | 1.57, 1.58, 1.65 | 3 times |
| Two fields | 1.78, 1.76, 1.85 | 2.72, 2.92, 2.96 | 3 times |
| TSBS | 5.70, 5.58, 5.69 | 4.12, 4.22, 4.48 | About 2.2 times |
| 50 fields | 8.55, 8.49, 8.93 | 7.82, 6.73, 8.32 | 1.4 times |
| Catch-up on 8 cores, million points saved a second | 17.8, 15.3, 14.9 | 7.2, 8.0, 7.7 | |
| Its failed live attempts | 5,627; 27,837; 41,337 | 68,790; 48,995; 68,631 | 0 |
| Its live write p99, s | 2.3, 6.0, 11.7 | 15.3, 14.5, 16.6 | 0.25 |

```sh
windlass-load run --scale 1 --roll --duration 45s --warm-up 10s --history-interval 1h --audit-every 50
windlass-load shapes --nodes 3 --lines 15000000
windlass-load run --utility --scale 0.2 --analysts 0 --catch-up --cores 8 --warm-up 5s --duration 20s --history-interval 1h --audit-every 50
```

The run cannot say which row costs what, nor whether the parts that need no level cost anything. An [earlier commit of homes](homes.md) took the same catch-up with no failure, before
small clusters were given one logger and before the new segments, so those two come first among the suspects. The next step is the same commands with the level held at 67, 77, 78, 81 and 83.
No row should be finished before that. [That has since been done.](cost-of-the-redesign.md)
