# Release 0.9.0 in turn with 0.8.1

**Problem.** Two scenes had measured worse than 0.8.1, on a crowded machine and with a build that had no profile: a tenfold step on small nodes, and a small tenant under overload. The storm and 60,000 connections had not been measured on the new event loops.

## A first look: 19f136e5

Default release builds, on a virtual machine of 32 EPYC cores that ran nothing else. `tools/load/scenes.py --side-by-side` ran up to four scenes at once, each on its own cores.

| Scene | Figure | 0.8.1 | 19f136e5 |
|---|---|---|---|
| The step | Saved in its second half, backlog included, % | 113, 100 | 110, 100 |
| | Failed attempts a second | 17, 0 | 20, 0 |
| | Cores in calm; in the step | 1.38, 0.93; 3.6, 3.4 | 1.08, 1.10; 4.0, 3.6 |
| Overload | Goodput, % | 89, 85, 79, 91 | 94, 84, 91 |
| | A small tenant's write p99, ms | 367, 218, 326, 406 | **745, 664,** 281 |
| 60,000 devices | Writes saved a second; p99, ms | 32,195; 3,277 | 60,012; 33. With TLS 60,000; 54 |

From these two runs the step was taken for no regression, and the earlier 84% put down to the missing profile. **That was wrong:** this quota has room to spare on an idle machine, and so hid it. The final rounds showed it, too late for a fix.

## The small tenant

Ten nodes share two cores. These are from five seconds of one run each, side by side on a crowded machine.

| | 0.8.1 | 0.9.0 | 0.9.0 with `--threads 1` |
|---|---|---|---|
| Nodes that own shards | 10 | 7 | 10 |
| Megabytes of writes in progress at each of those | 3 to 4 | 4 to 10 | 4 to 13 |
| At each of the others | | 28 to 30 | |
| The small tenant's write p99, ms | 487 | 399 | 332 |

A home's loop runs for a sixth of the time, and waits for a core for the rest. A node that owns nothing wakes within 2 ms, so [its window forgets its writes](a-window-for-each-home.md), and it sends ten times as much at once as in 0.8.1.
No home reported a queue, since what it lacks is a core. So 3.6 times as much waits at the homes, and the small tenant's queries are as slow as its writes. That this explains the worse runs is likely, and was not shown: this run was not one of them.

| Option | Verdict |
|---|---|
| Never forget beside a small tenant | That is 0.8.1's window, which refused the utility mix on separate machines. Not built |
| A home reports its lag as a queue | A receiver of 0.8.1 answers with one batch at a time, so it needs a level. Not built |
| [A home paces its parsing](../experiments/paced-parsing/README.md) | With debug builds on a crowded machine: 1,130, 782 and 868 ms, against 938, 1,130 and 680 without. No gain shows, so it was left out. Its release build did not finish in time for the final rounds |

## The final rounds: 261070b7

[Performance](../docs/performance.md#beside-081) has every run. In the first round the cores waited 670 s for their host under 0.8.1 and 512 s under 0.9.0. In the others they waited 1 and 20 s, and 1 and 3 s.

| | |
|---|---|
| Better | The storm, a full host, a lost zone, 60,000 devices, the catch-up, and the cores on 150 nodes, at 0.77 times by the medians |
| The same | S3's latency and the goodput under overload. Six nodes through a roll take 0.95 times the cores, where 0.85 was wanted |
| **Worse** | The small tenant's p99, with medians of 695 ms against 301. The step |

**The step is worse whenever the cores are short,** and its cause was not found. At a quota of 0.12 both releases use the same 3.2 to 3.4 cores, and 0.9.0 saves less with them. In the first look it needed 3.6 and 4.0 cores where 0.8.1 needed 3.4 and 3.6.
So a point may be dearer there. The leads are the cut of bodies for several homes, which inflates and compresses them, and the deeper queues at homes that are described above. Neither was tried by itself.

- `roll` ended in an error with both releases in the first round. The script kept only the end of its backtrace, so the message is not known. Restarts that outlast the load end that way.
- `zone` pauses its processes, on 36 nodes. It cuts no link.
- `overload` lost one of the flood's attempts in two runs of 0.9.0, and none with 0.8.1.
- Why the utility's writes took up to 7.8 s at p99 was not traced. [Earlier such runs](where-the-time-goes.md) had a busy disk. Nor was the devices' p99.
- The fixes for [connections](connections-at-the-limit.md), for memory and for writes that were given up were not timed by themselves.

## The three other bounds

[One control](credit.md#what-is-left) was to replace them. None is dead, so all stay.

| Bound | What only it does |
|---|---|
| The memory for rows | Bounds what parsing makes, also for SQL's inserts, which pass no window. It refused writes on separate machines while slots were slow |
| The writer's queue | Bounds the sum of all receivers' windows, each of which starts at 1 MiB. Its overflow is a signal that those windows go by |
| A home's credit for text | Bounds the text that waits there for schemas, which is in no queue for a slot yet |

## One path at every size

It [stays rejected](homes-parse-all.md#one-path-at-every-size-was-not-adopted), and was not measured again. On six nodes one logs for all, so referring would move all parsing to the node that is already the busiest.
