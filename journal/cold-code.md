# Code that is always cold

Under the mix a node is woken about 1,000 times a second, for one request each time. Release 0.4.0 left a flat profile, and the guess that it was
flat because every wake-up starts with empty caches. This is what came of testing that guess, one cure at a time.

## Measuring a few percent

Two runs in turn differ by up to 20% on the machines at hand, which are 8-core virtual machines on busy hosts. That had hidden every small gain
so far. So each pair below ran **side by side**: two clusters of 3 nodes and 3 store processes, at 0.4 of the mix each, with one seed and
one starting second. The load tools of a pair then take the same CPU to within 0.01 cores.

## The budget

Shares of all nine processes' samples for 0.4.0, which took 2.1 to 2.4 cores:

| Where | % | Floor |
|---|---|---|
| The store | 26 | |
| Nodes' sends, receives, sleeps and wake-ups | 21 | With the store's, 12,000 wake-ups a second at about 50 µs. That is the skeleton's 0.73 cores |
| Work on points: inflating, parsing, memtables, flushes | 14 | About the same in a hot loop |
| A write's way through the node, apart from its points | 6 | 125 µs a request |
| A query at its asker; at its owner | 7; 6 | 300 and 235 µs, against 20 to 100 in a hot loop |
| The runtime, hyper and peer calls | 12 | |
| The writer, tail reads, the catalog, page faults | 8 | |

With no queries at all the cluster took 1.70 cores where it took 2.12. So no one path holds the half that was wanted. A device query is nine
messages: the answer, two each to the store's leader and its witness, and two each between asker and owner and between owner and writer. None
of those can go without a lease, except [when the writer asks](pushed-rows.md).

`experiments/cold-code/cold_lines.c` jumps through 2,000 lines of code, in a loop or after a sleep of 2 ms. Nanoseconds a line:

| Layout | In a loop | After a sleep | The same on huge pages |
|---|---|---|---|
| One line a page, pages far apart | 5 | 127 | 103 |
| Four a page, pages far apart | 20 | 66 | 60 |
| Four a page, pages adjacent | 2 | 36 | 39 |
| 32 a page, pages adjacent | 1 | 19 | 20 |

So the guess holds, density matters, and huge pages do not help in such a guest. The functions that the mix runs were 4 MB, spread over 2,000
pages of a text of 156 MB.

## What was tried

| Change | Gain in the cluster's CPU | Verdict |
|---|---|---|
| **Compiling by a profile** | 10, 9 and 8%; of the nodes' 14, 13 and 11% | Kept. That profile lacked the store's counts |
| Only ordering the hot functions, by a linker script (`order_code.py`) | 2 and 4% | The profile does that too, with no list of 3,500 names |
| A stack of recently freed blocks before mimalloc (`recent-blocks.patch`) | 1, 2 and 0%; 2 and 3% under small requests | Not worth 60 more lines around `unsafe` |
| JSON straight from a scan's frames, not by way of Arrow | Arrow and its JSON writer were 1.6% of the samples, and the new code is 0.3% | Kept |
| Preloading schemas with one get for neighbouring blocks | A restart made 1,300 gets, for 0.25 s of the store's CPU. Not timed after | Kept |
| Keeping the event loops to 2, 3 or 4 of the 8 cores, so that those stay warm | None, in runs in turn, and a p99 of 43 to 680 ms | Dropped |
| Sleeping up to 0.7 ms before each poll, to gather requests | 1% under small requests, on a full machine, for 1.3 ms at the median | Dropped |
| [Referring queries](pushed-rows.md#referring-queries-in-a-small-cluster) to one warm node | None | Dropped |

Keeping to few cores had looked good: under `taskset` to four of them, the cluster took 1.55 cores for 2.12. But the load tool was confined too, and
its own CPU fell by as much.

## A profile in the default build

A profile had gained 11% before, and was left out because each release would need two builds. Committing the profile spares everybody but the
one who makes the release. It is 5 MB, and 1 compressed. What it took:

- Cargo cannot give flags to some crates only, and a relative path in `rustflags` fails for dependencies. So `pgo/rustc` wraps the compiler.
  Dependencies are compiled as before. Their generic code is instantiated in our crates, and so is covered.
- A function is known by its mangled name, which depends on the compiler, the package's version and the features of all that it depends on, but not on
  the folder. Two features differed between `cargo build --release` and the same with `--workspace`, so the root package now asks for them.
- A private function is also known by the number of its unit of code generation, and those are numbered by size. So most crates are one unit. With
  `server` as one too, a build on 8 cores took 9.5 minutes for 4.
- The profile is sparse. A function that training never ran has no counts, and is compiled as usual and not for size. The same goes for one that has
  changed since. So a stale profile loses the gain and nothing else, but it does so fast: after 17 commits, one that did have
  the store's counts gained 6.5%, twice. The likely cause is the numbering of the three large crates' units. No other compiler was tried.
- Only a process that exits in order saves its counts. The first training killed the store at its end, and so gained it little.

It costs half as much CPU again to build our crates. Nothing else got slower, in two pairs of runs in turn. A bulk load took 4.8 and 5.5 million
points for each CPU-second without it, and 5.5 and 5.8 with it. The fleet-wide queries took 1.08 and 1.02 of the faster peer's time without it, and 1.02 and
1.15 with it, on a crowded machine and for less CPU.

## What slow queries waited for

Each stretch that an event loop ran without sleeping was recorded, with samples. A quarter of the loops' time was in stretches of over 1 ms.

| Stretch | Cause | Change |
|---|---|---|
| 8 to 15 ms | The first touch of a huge page. The host backs it with 512 small ones, and faults for each | Huge pages only while memory grows by over 100 MB a second |
| 2 to 4 ms | A scan of a few thousand series. Its cost was counted in values, but each series is several cache misses | Series count too, and such a scan goes to a compute thread |
| 2 ms | Applying 256 KiB of fetched rows in one turn | 64 KiB |
| 1 to 2 ms | The writer's search for what is due, and inflating a middling write | |

With no huge pages at all, a latest reading's p99 was 6.0 ms for 8.1, and the nodes took 2% more CPU. Bulk loads, which they help, keep them.

The load tool had a share too. Its timers woke a millisecond late on average, and latency counts from when a request was due. With a thread that
times the last stretch, it is 0.17 ms late at the median. At p99 it is still 1 to 2 ms late on these machines, which no database can mend.

What is left is in restarts. Moved shards are [read cold](segment-cache.md#warming), flushes fill the cores, and each change of a stream's writer
holds everything for up to 80 ms.

## Where it ended

Three runs each in turn, on one 8-core machine, with everything else that 0.5.0 changed. Cores, for 6 nodes and the store:

| | 0.3.0 | 0.4.0 | 0.5.0 | Wanted |
|---|---|---|---|---|
| The mix through a roll | 2.73–2.84 | 2.54–2.77 | 2.16–2.40 | 1.4 |
| 8,600 small writes a second | 3.17–3.67 | 3.00–3.37 | 2.20–2.61 | 1.2 |

Both are misses. A small write still costs its node about 200 µs, of which a quarter is in the kernel, and gathering two to a wake-up did not lessen
that. No step that is left is worth more than a few percent. The next to try are the profile for the dependencies and for `segment`, and not waking
a node for the two replies of a tail read while it waits for a scan anyway, which by the counts is worth 2%.

## A wider profile, and optimising at the link

**Problem.** The profile covered 20 of our crates. The parser, the memtable and every library were left out, so tokio's scheduler, hyper and the hash maps were laid out by guess,
and no call across crates was inlined unless it was generic. It had also gone stale over the fixes of 0.9.1. A profile of the utility has no function over 1% but the allocator, copies and the parser, so layout is what is left.

Four builds of one tree ran side by side, on 8 cores each of an idle machine of 32, with one seed and a new order of cores each time (`experiments/cold-code/side_by_side.sh`). The last three share one training. No answer was wrong.

| Cores of the nodes | The stale profile | Renewed | And for all crates but the general engine's | And thin LTO |
|---|---|---|---|---|
| The wind fleet through a roll | 1.67, 1.70, 1.69 | 1.61, 1.63, 1.63 | 1.52, 1.51, 1.53 | 1.45, 1.51, 1.49 |
| Against the column before, by the means | | -3.7% | -6.6% | -2.6% |
| A fifth of the utility | 2.98, 3.16, 3.04 | 3.00, 2.96, 2.82 | 2.92, 3.13, 2.57 | 2.83, 2.84, 2.52 |
| The same | | -4.4% | -1.8% | -5.0% |
| The store, in the roll | 0.51, 0.52, 0.51 | 0.50, 0.48, 0.49 | 0.50, 0.45, 0.49 | 0.50, 0.48, 0.47 |
| Seconds to build, all four at once | 1,054 | 1,040 | 1,028 | 1,106 |

So the three steps take 12% off the nodes in the roll, and 11% in the utility, whose runs scatter too much to share that out.

The crates that work on points had been left out for fear that a training of mixes would spoil their loops. With `-pgso=false`, code that the training did not reach is still compiled for speed. Loading at saturation, which is not trained, did not get slower:

| Million points a CPU-second | Stale | Renewed | All crates | And LTO |
|---|---|---|---|---|
| 2 fields | 2.9, 2.9, 2.8 | 2.9, 2.9, 3.3 | 3.4, 3.2, 2.9 | 2.9, 2.9, 3.3 |
| TSBS | 4.8, 5.0, 4.6 | 5.6, 4.9, 4.6 | 5.0, 5.0, 5.0 | 5.4, 4.8, 5.0 |
| 50 fields | 7.5, 7.1, 6.8 | 9.0, 7.4, 8.2 | 8.2, 7.7, 7.4 | 7.8, 8.6, 7.4 |

- Cargo's metadata of a library changes with the setting for LTO, and with it every name in the profile. So the wrapper now gives libraries a fixed one too, and the counting build can do without LTO.
- The counting build now has its own folder, and a change of the profile rebuilds the libraries as well.
- Not tried: fat LTO, which is one thread over 300 MB of code; a profile for DataFusion and Arrow, which needs a training of large queries; and BOLT.
