# The redesign on 150 machines

## The question

On one 32-core machine, 150 processes lose a zone in 0.72 to 1.10 s, and one run had three failed requests. They share saturated cores at that moment, and their packets take no time.
So that machine cannot say whether the miss is the product's. Nor can it say whether a verdict after a third of a second misfires on one-core machines that are 3 ms apart,
in calm, in a roll from 0.6.0 or at the raise. That decides whether level 84 may be the default. The smallest cluster that answers it is the customer's: 150 nodes in three zones.

## One run

150 nodes of one core and 6 store processes of four ran in three zones, with no added delay. The binary was `59f9f4e2`, before the fixes of that day. The store ran it throughout, and the nodes began on 0.6.0.
The whole Brightwater mix went to the nodes of two zones for 480 s, and the third zone was the one cut off. Nodes restarted on a timer, two a second, with `--grace 1s`.

```sh
windlass-load mix --url URLS --scale 1 --history-interval 3600s --gates many-machines --duration 480s --audit-every 10
```

**No request failed and no answer was wrong.** 169 million points were audited. A p99 below is the median of each second's, and its range is over stretches of 10 s.

| Stage | Write p99; slowest, ms | Latest reading p99; slowest, ms | Cores of nodes; store |
|---|---|---|---|
| 0.6.0, calm | 35–40; 428 | 17–21; 49 | 4.0; 0.9 |
| The roll, and 40 s after it | 38–94; 3,916 | 18–416; 1,761 | |
| The raise | 61–398; 3,621 | 32–291; 1,950 | |
| Level 94, calm | 32–63; 461 | 16–37; 234 | 5.6; 1.3 |
| A zone is cut off for 40 s, and returns | 31–71; 2,146 | 13–74; 5,308 | |
| The same for 30 s | 61–243; 2,490 | 24–213; 3,424 | |

0.5.0 had failed 2,856 attempts when it lost a zone, and its slowest write took 10.6 s. So level 84 stays on. But the target of 1 s is missed, and the miss is the product's.

- In the first cut the verdict came in about 0.4 s. Then 23 streams were taken over, which took 2.5 s. Why that is so slow was not found.
- Some calls still went to the silent zone, by detours, until its nodes were evicted after 5 s. The slowest queries ended then. This is read from the logs' times, and was not confirmed.
- Calm costs two fifths more than 0.6.0. That overstates it: 0.6.0 was measured in its first minute, when it had hardly begun to flush.
- The stalls of nearly 4 s at the roll's end and at the raise are not explained.

The step to 30 million points a second was not run, since the targets that one machine can show are not met yet.
