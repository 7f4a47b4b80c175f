# The history checker

## Judging as events arrive

**Problem.** An hour at 100 writes and 50 queries a second is about 1.6 million lines and 10 million rows. A general
linearizability search is too slow for that, and it is also the wrong model: an attempt that got 504 may apply at any
later time, and even twice.

**Choice.** Every line writes a unique value, so a row names its writer, and no search is needed. The judge keeps two
times for each line: since when it is certain, and since when it is known to be overwritten. A query is held only to
what was known before it began. The cost follows the rows returned, so the judge runs under the history's lock, and a
violation is printed next to the fault that caused it instead of an hour later.

Clients do not retry on their own. A retry would hide what a 503 left behind. They wait 150 s, not 5, so that what a
paused node answers on waking is heard; lateness is judged from the recorded times. 15% of requests ignore readiness,
because a node that is cut off is the likeliest to answer wrongly.

## Making partitions

| Option | Verdict |
|---|---|
| A TCP proxy in front of each process | A node advertises one address to all, so the proxy cannot tell callers apart. It also acknowledges bytes itself, which hides TCP's back-off and time-outs from the product. |
| A namespace for each process | Real, but `up` lays clusters out on loopback, so the checker would test a layout of its own. |
| **One namespace, a group ID for each process, nftables** | Chosen. The output hook marks a connection with its opener's group; the input hook drops by mark and port. |

Dropping packets in one direction stalls a TCP connection both ways, so "one-way" is defined on connections: those that
A opens to B fail and those that B opens to A work. A second kind drops only the reply packets that carry data. The
request is then carried out and the caller never learns it, which is the "put that landed but reported failure".

## Can it find a real bug?

The first runs were clean, which says little. Doctored histories show that the judge can fail, but not that the faults
reach the windows in which a bug shows. So four safety rules were taken out of the real binary, one at a time, and each
mutant met about 30 random faults (4 nodes, 150 s, seed 5).

| Rule removed | Caught as | After |
|---|---|---|
| Put, then check | 339 of P1, 92 of P6 | 33 s, on a pause |
| A query begins with a read of the tail | 3 of P1, 1 of P4, 3 of P6 | 33 s, on a pause |
| After a WAL may have been reached, only 504 | 2,767 points seen after a 503 | 6 s, on a partition |
| Flush nothing until replay is done | **nothing** | |

On the bundled store a replay takes milliseconds, so no flush fell inside one. With S3-like latency the same mutant lost
points within a minute. Three faults in ten are now followed by 3 s of flush requests to every node, and that catches it
on the bundled store too, in about half a minute.

A second blind spot: the recorded tables carried 7% of the load, so only the mix's shards ever split, and some
victims owned no recorded shard at all. It showed as "the others serve after 0.2 s" for a pause that should cost 2 s.
Unrecorded ballast now heats one recorded table at a time, and a new database opens every 45 s.

## What the long runs showed

All on one shared 32-core machine with up to seven times as many runnable threads as cores.

| Run | Size | Result |
|---|---|---|
| One hour of random faults, 5 nodes, shortly before 0.1.0 | 403 faults, 155 splits, 398,000 writes, 19 million rows, 55 million points audited | No point lost or wrong. One 400 blamed the wrong line and one answer was 0.22 s late; see [the bugs](bugs-on-real-processes.md). |
| Each short fault but the two bucket ones, under a storm of 5,000 columns a second | 31 faults | No violation |
| Every fault that MinIO allows | 28 faults | No violation |
| 0.1.0 to 0.2.0, all three stories | twice | No violation |
| After both fixes (55190b1): every fault once, again on MinIO, the three stories, and 10 minutes of random faults on each of two clusters, stopped before their final audit | about 250 faults | No violation |
| The code of 0.2.0 (ba0de82): every fault once, and the three stories | 67 faults, 4.6 million rows | No violation |
| Shortly before 0.3.0 (9a522c8), on a real disk: every fault, MinIO, the six stories, and 20 to 25 minutes of random faults on each of three clusters: 5 nodes, 10 nodes with 5 store processes, and 5 with S3's latency | 659 faults | No violation |
| 2217cc6: one hour of random faults; every fault, MinIO and the six stories | 350 faults and 39 million rows; 141 faults | No violation |
| 60f6842: the same again | [In the manual](#the-history-checkers-runs-on-050) | No violation |

The two bugs that the simulation found in that same code did not show here, as no erasure races with a query of its table.

The data path held from the first run. Every bug was at its edge: which cluster a new process belongs to, and which
status or line a refusal names. The bug in the 400 needed a 90 s pause, a database created during it, and a request with
a bad line first; it showed once in an hour, and again within 15 minutes of a second run.

Still weak: a victim sometimes owns none of the shards in use, most often just after it has rejoined, and that fault then
tests only its role as a receiver. A drop or delete never races with a write to the same table; the simulation does that.

## A restored copy beside its original

Tried by hand on 0.2.0, a node on the copy under a new name was briefly a member of the original, and then tried again for
ever without naming the cause. [That is fixed](restored-copies.md), and the `backup` fault now starts the copy's node with
the original's peer secret, under a member's name and under a new one. The first must stay out and the second must exit and say why.
The rule on bystanders then shows that no member lost its place. The fault fails on 0.2.0, as it should.

## The history checker's runs on 0.5.0

One run each, on machines with 8 cores and a real disk. The builds were optimised, but not by the committed profile. Commit 5ea59a3 lacks
the release's last three small fixes. The runs of 9 nodes or more at random had two or three streams.

| `windlass-check` | Commit | Faults | Rows checked | Slowest answer to a write | Violations |
|---|---|---|---|---|---|
| `--nodes 13 --random-for 1h --seed 1100` | 2e09a89, an earlier one | 410 | 72 million | 4.2 s | 0 |
| `--nodes 13 --random-for 20m --seed 2003` | 5ea59a3 | 150 | 24 million | 4.3 s | 0 |
| `--nodes 10 --minio … --random-for 20m --seed 2002` | 5ea59a3 | 93 | 20 million | 4.4 s | 0 |
| `--nodes 9 --two-tiers … --grow-store --without all-clocks-wrong --random-for 17m --seed 2004` | 5ea59a3 | 106 | 18 million | 4.2 s | 0 |
| `--nodes 3 --random-for 20m --seed 2001`, with faults of the store alone | 5ea59a3 | 220, with 44 power cuts | 15 million | 4.1 s | 0 |
| `--nodes 12 --faults fault-in-overload,fault-in-storm --random-for 4m --seed 2009` | 5ea59a3 | 39 | 4.8 million | 4.1 s | 0 |
| `--nodes 10 --s3-like --faults chain --random-for 4m --seed 2008` | 5ea59a3 | 199 | 4.0 million | 4.1 s | 0 |
| `upgrade --nodes 4 --seed 2005` from 0.3.0, four stories | 5ea59a3 | 30 | 4.8 million | 4.0 s | 0 |
| `upgrade --nodes 10 --two-tiers --seed 2006` from 0.4.0, five stories | 5ea59a3 | 39 | 11 million | 2.5 s | 0 |
| `upgrade --nodes 3 --seed 2007` from 0.3.0 through 0.4.0 | 5ea59a3 | 14 | 1.4 million | 4.1 s | 0 |
| `upgrade --nodes 3 --stories roll --seed 2001` from each, with faults of the store alone | 5ea59a3 | 100, with 20 power cuts | 5.9 million | 4.1 s | 0 |

In the hour, one `split` partition left no node serving for 31.5 s. The checker then allowed 45 s, and the cause was not found.

Two runs failed. With `all-clocks-wrong`, the one on two tiers ended after 3 minutes: that fault cannot move MinIO's clock, so the nodes were
refused and exited. They now start, and the fault runs there again. And `--nodes 10 --s3-like --quick --seed 1009` on 2e09a89 found a needless eviction, since fixed, and
ended when `windlass backup` gave up: with S3's latency, the checker's constant splits left it [no quiet moment](../crates/backup/README.md#backups). That limit remains.

The checker does fail on release 0.3.0: two minutes of random faults gave 172 queries that showed a value again after it had been
replaced.
