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
