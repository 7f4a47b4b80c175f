# Which thread serves a request

A node at the full mix answers about 300 requests a second. That is little work for one core, spread over many wake-ups. With several
workers, tokio wakes an idle one whenever a task becomes ready beside another, and that worker usually finds nothing left to do. In release
0.3.0 a request cost 8.7 context switches, and parking and waking threads took 0.20 of the mix's 1.25 cores. `--threads 1` saved 4% to 13%,
but was not the default: one inflate or query would delay every acknowledgement, and a saturated node could not use its other cores.

## The options

| Design | Light load | Saturation | Verdict |
|---|---|---|---|
| One runtime with a few workers, as in 0.3.0 | Wakes workers for nothing | Capped by their number | Measured below |
| The same, with spare workers held in `on_thread_park` | Would be cheap | Fine | Not built. By tokio's source a held worker can count as searching, and then nobody is woken at all |
| A loop for each core, each with its own connections | A request and its peer's reply land on different loops, so every hop is a hand-off | Best | Not built: it is the wrong end to optimise |
| **One event loop, and tasks that move** | No hand-off | All cores, with the loop left to poll sockets | Kept |

A task moves by being spawned anew on another runtime between two polls. Sockets and timers stay with the loop, so nothing has to move back
with it. No other crate knows of this, apart from `step_aside` for long work.

## What it gained

All figures are node cores from `windlass-load run --history 1m --duration 20s --warm-up 15s`, on shared machines under heavy load from
other work. Only figures in one row can be compared.

| Load | Before | After | Voluntary switches a second | What differs |
|---|---|---|---|---|
| The mix, 6 nodes, 20,000 tables, in turn | 2.31 | 1.48 | 7,350 to 5,170 | 0.3.0, against the loop and the shorter HTTP path, both on 0.3.0's write path |
| 8,500 small requests a second, 3 nodes, in turn | 1.98 | 1.07 | 8,420 to 4,250 | The same |
| The mix on streams, in turn | 2.63 | 2.39 | 6,900 to 7,730 | Only two workers against the loop, which still spread by the wall clock |
| 2,550 small requests a second, 1 node, side by side | 0.47 | 0.41 | 1,100 to 200 | Only two workers against the loop |
| 1,700 of them, side by side | 0.57 | 0.45 | 620 to 210 | The same |
| 5,100 small requests a second, 3 nodes, in turn | 2.08 | 1.99 | 5,240 to 5,850 | 0.3.0, against all of this and streams |
| The same, on another machine | 1.29 | 1.00 | 2,970 to 1,730 | The same. The store rose from 0.31 to 0.38 |

So the threading alone is worth 9% to 21%. The first two rows overstate the rest, since the machine's speed drifted: the load tool's own CPU
fell by a quarter between the runs of each. In the last two rows it did not. There the new write path gives much of the gain back, in return for a lower
latency. The worse of them is from a slow virtual machine, with each node near the point where it spreads. In the other, 99.9% of the nodes' CPU was
on their event loops.

The shorter HTTP path takes writes and SQL past the router and its two layers. It has no timer for the headers, and none for a body that came
with them. At 8,500 small requests a second, hyper is 6% of a node, the server crate 9%, and the system calls on clients' sockets 10%.
A small write makes three of those: a read, the check that its client is still there, and a write.

## What went wrong on the way

**Busy by the wall clock.** The first version timed each poll. On a crowded machine a loop that waited for a core looked saturated, and a
quarter of the mix's CPU ran on workers, which only added to the crowd. It now reads its CPU time, at most every 10 ms, and on a machine that
was more crowded still nothing spread. For the same reason a request steps aside after four long polls, and not after so many milliseconds.

**All the workers at once.** Just past one thread's capacity, eight workers took 1.06 cores and 4,400 switches a second, where 0.3.0's two took
0.92 and 1,300. Tasks now spread over two, then four, and so on. That version has been run under bulk load, but not timed at this boundary.

**A cache before the allocator.** mimalloc was 9% of the profile, nearly all of it one cache miss, because it goes through a whole page before
it reuses a freed block. A stack of recently freed blocks for each size removed that line from the profile, and no CPU: 2.38 against 2.39,
0.37 against 0.37, 0.40 against 0.41, 0.48 against 0.45. It was taken out again. Earlier, keeping freed pages longer and turning huge pages off
had changed nothing either.

**Shutting the loop down.** One drain in fifteen ended in an abort, because tasks on workers still polled the timers of a runtime that was
being dropped. The process now exits without dropping it.

## What is left

The profile is flat: no function of ours is above 4%, and the costs look like those of cold caches. A node sleeps between requests, and a query
or a write wakes it once for each hop. Fewer hops would gain more than anything on this page now can.

## Loops in place of workers

The utility mix takes each node past one core, where the design above had never been timed. There the workers were the largest single cost.

**How we knew.** Racks and phasors, on two nodes so that each is as busy as one of six under the whole mix
(`--utility --fleets batteries,phasors --analysts 0 --nodes 2 --store-nodes 1`). At `--scale 0.15` the nodes took 2.13 and 2.15 cores, and with `--threads 1` 1.52 and 1.50.
They switched threads 8,700 times a second against 1,340. The machine was a crowded virtual one, with no counters. On it a load that missed the core's own
cache took 230 ns, one that also missed the TLB 490, and waking an idle core about 40 µs. A worker that steals a task pays all three, and the loop that polls for it is woken first.

The machine's speed drifted twofold. So a **ratio** below is the cluster's cores over the load tool's, which does the same work in each run. Variants ran in turn.

| Design | Ratio at `--scale 0.33`, in three rounds | Verdict |
|---|---|---|
| Stealing workers, with one loop that polls for them | 1.45, 1.63, 1.67 | Replaced |
| Several loops, each with its own sockets and timers, sharing the connections to peers | 1.18, 1.44, 1.46 | Half of the calls cross to another thread and back |
| **The same, with connections to peers for each loop** | **1.16, 1.26, 1.32** | Kept |
| A loop for every core, always | Not built | A loop is cheaper for each request the busier it is, so there should be few |

The last two builds also have the [leaner write](#a-leaner-write). On one thread at `--scale 0.15` that alone took the ratio from 1.04 and 1.04 to 0.94 and 0.91.
So of the fifth that was gained, about half is the loops'.

A task has a random lot, and a jump hash turns that into a loop. So a loop that is added takes its share at once, also of connections that wake once a second,
and no table of tasks is kept. A child has its parent's lot, which keeps a request's steps together. A full loop sheds its heavy tasks and half of its new ones,
or one HTTP/2 connection could use only one core. A client's or a peer's socket follows its task, by being registered anew. PostgreSQL's and the store's do not.

**What it costs.** No loop takes work from another, so a long poll holds up its loop's share of the requests. The median second's write p99 was 15, 39 and 38 ms, against 25, 33 and 34 with workers.

### The beat

A loop that sleeps to a beat is woken by nobody. [A shim](../experiments/paced-polls/README.md) changed the beat each second within one run. These are medians of about ten seconds each.

| Beat, ms | Workers at 0.15: nodes' cores | Loops at 0.33: nodes' cores; the store's | Write p50; latest row p50, ms |
|---|---|---|---|
| None | 2.26 | 2.69; 0.28 | 15.7; 7.1 |
| 0.5 | 2.17 | 2.63; 0.26 | 15.0; 6.7 |
| 1 | 2.11 | 2.62; 0.24 | 15.9; 6.8 |
| **2** | 2.02 | **2.48; 0.23** | 19.7; 9.3 |

A beat alone recovered a third of what the workers cost, so their caches mattered more than their wake-ups. It is kept for a node with 1,024 clients or more, on loops that are 30% busy.
Going by busyness alone was rejected on paper: a few clients that each wait for their answers would be slowed until the loop was less busy than that.

Two things gained nothing. A beat of 1 ms for the store took it from 0.22 to 0.27 cores. With the beat, a linger of 12 ms for 5 gave ratios of 1.27, 1.47 and 1.37, against 1.27, 1.47 and 1.31.

### A leaner write

These were timed together. Each share is of the nodes' samples before the change.

| Change | Share |
|---|---|
| A write's future had 13 KB, and was copied about ten times. An `async fn` holds a future that it is given twice, and each caller had room for a read of the catalog that it seldom makes. Those waits are boxed | 2.5% in `memmove` alone |
| [Fields in order are read 64 bytes at a time](parser.md#many-fields-at-once) | The parser was 4% |
| A token's text is sampled only while its writes are not counted anyway | 0.5% |
| A node that lacks a body's tables loads them first, and so does not read each line three times | 2.5% of the Brightwater mix's first half minute |

### The whole mix

On 32 cores of another EPYC, without AVX-512, with the store in memory and no build profile. Three runs each in turn, of 20 s in the meters' minute. The host took cores away in four of them.

| | Before | After |
|---|---|---|
| Cores of nodes and store | 18.7, 15.8, 17.7 | 14.4, 14.4, 16.8 |
| Seconds that the cores waited for the host | 214, 228, 2 | 280, 0.5, 59 |
| Failed attempts | 11,654; 0; 0 | 6,679; 0; 0 |
| The undisturbed run: cores; write p99; device query p99 | 17.7; 91 ms; 52 ms | 14.4; 72 ms; 51 ms |

### What stands in the way of 8 cores

On one loop a node's samples under racks and phasors were: queries 28%, with a fifth of that in the allocator for rows of 1,000 fields; sends, receives and sleeps 23%; a write from its
head to its batch 20%, of which the parser is a quarter; the memtable 3%; the spare of each slot 2%. In the meters' minute their flush adds about 1.4 cores, and first touches of memory 0.5.
So one state machine for a write, with no copies, could save about a tenth at most, and was not built. Link-time optimisation and huge pages are still untested here.

### Why the Brightwater mix cost more than in 0.8.1

Side by side at `--scale 0.4`, 0.8.1 with its build profile took 1.23 cores in its nodes, and this tree without one 1.45, before the changes above. Their counts of fetches, slots,
tail reads, scans and deferred lines were equal to within 4%, each had one stream, and nothing is referred or cut on six nodes. That clears the planner and the cut. The token's lock did not
show among the larger items of a profile, and the spare was under 1%. A profile [gains 11 to 14% of the nodes' CPU](cold-code.md#what-was-tried), and a stale one little. So that is the likely cause.

Both were then built without a profile, and run in turn through a roll on 8 cores (`--scale 1 --roll --warm-up 5s --duration 42s --history-interval 20m`). No request failed.

| | 0.8.1 | cd10cc67 |
|---|---|---|
| Cores | 2.68, 2.56, 2.56 | 2.51, 2.77, 2.49 |
| Write p99, ms | 16.9, 16.6, 17.7 | 15.1, 17.8, 16.8 |
| Device query p99, ms | 8.9, 9.5, 10.5 | 7.6, 10.1, 9.8 |

So with like builds the two cost the same, 0.98 by their medians, where 0.85 was wanted. That commit has the leaner write too, so a few percent of the earlier 17 may have had another cause.
A release build stays dearer than 0.8.1's until its profile is renewed.
