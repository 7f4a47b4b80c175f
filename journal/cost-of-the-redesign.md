# What the redesign cost, row by row

## The problem

[As a whole](redesign-first-measured.md), rows 68 to 83 were slower than 0.6.0: half its rate in the catch-up, 50% of goodput for 84%, and a quarter less on TSBS's lines. Nobody knew which row was to blame.

## Method

`experiments/cost-of-rows` holds a new cluster at any level, and switches single policies off. Two or four variants ran side by side on an idle machine of 32 AMD EPYC cores, built without a profile.
**Each figure in the first two rounds is one run.** Neighbours slow each other, so only figures of one line compare. Level 67 stands for 0.6.0. No run of a mix had a wrong answer; the step's count was not kept.

## First round: which row

Level 83 already had the changes to followers, loggers and strays that are listed at the end.

| Level | 67 | 77 | 78 | 81 | 83 | 83 with no change of order |
|---|---|---|---|---|---|---|
| Million points per CPU-second: one field | 1.17 | 1.39 | 1.46 | 1.40 | 1.41 | 1.46 |
| Two fields | 2.16 | 2.65 | 2.60 | 1.82 | 2.64 | 2.74 |
| TSBS | 5.40 | 5.14 | 5.13 | 4.28 | 3.92 | 4.73 |
| 50 fields | 8.79 | 8.45 | 8.27 | 8.39 | 7.03 | 6.38 |
| The mix through a roll, cores | 2.20 | 2.21 | 2.24 | | 2.32 | |
| Catch-up, million points a second | 13.3 | | | 14.9 | 6.1 | 15.6, with three loggers |
| The step at 0.14 cores a node, share saved | 91% | | | | 64% | 106%, with no evening out either |
| Overload on 10 nodes, goodput in millions | 11.9 | | | | 6.5 | |

**Two guesses were wrong.** With three loggers the catch-up took 6.2 million, so the single logger was not the cause. And with followers on any wait, as they had been, it took 5.8.
The formats cost little: up to 6% on wide lines, and 2% on the mix. What did the harm was the automatic change of order, and most of all together with homes.

## Why a change of order was so dear

- **Its price had been a guess,** of a million points a shard. Any busy database paid that off in one round, so the change came just as the load did.
- **The new shards read the old ones' rows again from the floor.** They go on from the least place that any parent has flushed. If the parents lie on two streams, as with homes they do, that is in the
  older stream, and so before all that the newer one still keeps. Each new shard got a minute of the database's rows from the store, sifted them, and threw them away as flushed. This was found by reading, after the second round.
- The change went ahead even if the flush before it had timed out.
- In a cluster that passes no bodies on, keeping a request together was counted as a gain, and is none.

Now the price has 30 s of the database's writes for each shard, and is ten times as high while an owner is pressed or new. The steward flushes twice, and gives up unless the second is in time or an operator asked.
A part that a parent had flushed is not fetched. Having owners sift, in place of the writer, was only weighed. It needs a new message, and moves work that it does not save.

## The cache of slots

Each generation had its own list of recent slots, and all shared one budget. One that had ended kept its slots for 15 s, and a writer could evict only its own. So after a hand-over under load
it cached nothing, and every owner read from the store. Release 0.6.0 has that too, but homes end far more generations. Now a node has one cache, and its oldest slot goes first.

In the step at level 83, 22 MB a second were read back before, and none after. That is its only figure apart from the new price.

## Second round

This had the one cache, and a price with 3 s of writes. The host took CPU away during the catch-up.

| | Level 67 | 83 | 83 and one switch |
|---|---|---|---|
| Catch-up: million points a second; failed attempts | 8.4; 65,641 | 10.3; 7,393 | Three loggers: 12.0; 200. The first price: 7.4; 66,190 |
| Overload: capacity in millions; goodput | 17.1; 67% | 15.5; 70% | Receivers' budgets: 14.4; 72% |
| The step | 99% | 78% | No evening out while all are full: 94%. Receivers' budgets: 94% |
| The mix: cores; latest reading's p99 in calm, ms | 2.44; 8.1 | 2.49; 7.4 | Older segments: 2.47; 8.7 |
| TSBS; 50 fields | 5.40; 8.88 | 5.10; 7.09 | One logger: 5.30; 6.97. Four times the cache: 4.96; 7.25 |
| A fifth of the utility mix in calm: cores; latest row's p99 | 4.4; 12 | **9.8; 487** | |

In the last line three changes of order fell into the measured 20 s, and took about 100 CPU-seconds. The price was then raised tenfold. **So most changes now fall after a short benchmark's end, and its figures leave out both their cost and their gain.**
In the first round, where they came early, that scene's nodes took 4.06 cores against 4.38, and its store 0.97 against 0.67.

From this round, evening out now stops while more than 8 loggers are 85% full on average. A small cluster has loggers for 1.6 times its load, where it had 1.25. The receivers' budgets were not taken back, since the first
rule gained as much and they would keep a second policy alive. An eighth of the credit, and no passing of large bodies, each moved the loss from the goodput to the capacity in the first round, where changes of order hid all else.

## Changes with no figure of their own

| Change | Why |
|---|---|
| A wait makes a shard hot only if its scans are four times the work of its writes | On a starved machine, six nodes kept 35 followers, each of which applies all of its shard's rows. In the catch-up the difference was within the noise |
| A logger keeps its stream | A restarted one got it back, which took a second hand-over and a fresh stream |
| A gzipped body is dated by its first 2 KiB, if they hold a line. This came after both rounds | 24 KiB of each were inflated twice |
| A few strays wait 7 s | See [the failed recovery](bugs/cluster-three_homes_drown.md) |

## Not done

Request code is as it was. A profile of the mix on a crowded machine is still flat: copies 4.6%, the allocator 7%, page faults 5%, parsing 5%, and nothing else of ours above 2%.

## The build's profile

Releases 0.6.0 and 0.7.0 were built without one, so it explains none of the gap. A function's name holds a hash of its crate's metadata, which Cargo derives from the version. `pgo/rustc` now gives our crates a fixed one.
The new profile was recorded on a crowded machine, at a third of `pgo/train`'s scales, from a commit before the standby and the feed, with every row on. Its roll was cut short, so that part lacks the store's counts.

## Against 0.6.0

| Scene | Figure | 0.6.0 | 0.8.0 | Target |
|---|---|---|---|---|
| `roll` | The Brightwater mix through a roll, cores | 2.17, 2.01, 2.33 | 2.36, 2.31, 2.60 **miss** | 0.6 times |
| | A write's p99 between restarts, ms | 16.3, 47.4, 19.2 | 19.3, 20.4, 18.7 **miss** | 15 |
| | A latest reading's | 7.8, 6.6, 8.7 | 8.3, 10.1, 8.8 **miss** | 5 |
| `calm` | A fifth of the utility mix, cores | 4.16, 5.53, 5.42 | 7.29, 9.49, 9.17 **miss** | 1.6 |
| | A latest row's p99, ms | 9.2, 11.0, 12.2 | 22.4, 20.4, 33.0 **miss** in one | 25 |
| `catch-up` | The same with its backlog on 8 cores, million points a second | 17.7, 17.7, 13.5 | 17.7, 16.9, 16.6 | |
| | Failed live attempts | 0; 0; 50,827 | 0; 0; 0 | 0 |
| | A live write's p99, ms | 295; 469; 12,648 | 68; 100; 135 | 250 |
| `overload` | 10 nodes on 2 cores: capacity, million points a second | 20.3, 17.9, 16.0 | 18.5, 16.0, 13.3 | |
| | Goodput at three times that | 65, 74, 71% | 78, 74, 91% **miss** in two | 85% |
| `step` | Share saved after a tenfold step, on 30 nodes of 0.14 cores | Not run | 101, 105, 100%, backlog included | 95% at 0.08 cores, which was not run |
| `shapes` | Million points per CPU-second: one field | 0.93, 1.00, 0.88 | 1.51, 1.58, 1.33 **miss** | 3 times |
| | Two fields | 1.88, 1.97, 1.67 | 2.80, 2.81, 2.55 **miss** | 3 times |
| | TSBS's lines | 6.06, 6.02, 4.81 | 5.95, 5.81, 5.05 **miss** | 2.2 times |
| | 50 fields | 9.01, 9.85, 7.61 | 7.53, 8.07, 6.39 **miss** | 1.4 times |

These three runs, of commit `42948dd` at level 83, had all of the above. The catch-up and the step are mended. Three scenes are still worse than 0.6.0, and none of these leads has been tested.

| Scene | Loss | Lead |
|---|---|---|
| The utility mix in calm | 7.3 to 9.5 cores for 4.2 to 5.5 | Each run had one change of order, and a run with three took 10.0. So **the 100 CPU-seconds above were probably not the changes' own cost.** In the first round, where four came early, it took 5.0, as level 67 did. Either a database that is still cut by hash is dear at this level, and the higher price does harm here, or one database's late change is. Followers also lost a floor of 300 scans a second after that round. Profile this first |
| The Brightwater mix | 9 to 15%, despite the profile | It made 339 to 442 puts a second for 311, and 313 in both rounds. So loggers for 1.6 times the load were probably a mistake, and 1.25 should come back |
| 50 fields | 16 to 18% | Each run had two rounds of splits for 0.6.0's one, and each flushes thin segments that are then merged |

Not fetching what a parent had flushed was tried once with the first price, in the catch-up: 12.7 million points a second and 4,924 failures, where the second round had 7.4 and 66,190 on a slower host. That includes the second flush.
The profile's names match the release build's, which has 2.5 MB of hot code. Its own gain was not measured.

## At level 94

[Three more runs](figures-0.8.0.md) had cuts, reels and liveness on. **No change for speed was tried between the two comparisons,** and the build's profile was not renewed.
So the calm utility mix's gap fell from 70% to 10% for a reason that is not known. Its neighbours on the machine differed, and 0.6.0 itself was dearer this time.

`perf` sampled that scene's 16 cores at 49 Hz for 10 s, so 490 samples are one core.

| Samples | 0.6.0 | 0.8.0 |
|---|---|---|
| Threads named `worker` and `windlass` | 2,289; 2,374; 2,458 | 2,370; 2,192; 1,911 |
| Compute threads | 196, 268, 365 | 872, 851, 379 |
| `fold::unfold` | | 113, 75, 42 |
| The store's log threads | 106, 116, 112 | 158, 157, 133 |

**The excess is on the compute threads and in the store, and not in request code.** The two dear runs also have a compaction's `seek` among their 13 hottest functions.
In all three runs, the one database that was given another order was that of the 6 million meters. So the likely cause is the merge that sorts their history anew, which is paid once. No run with that switched off has confirmed it.
At a twentieth of the mix, on a crowded machine, no order changed, and the releases took 1.87 and 1.69 cores side by side, in one run.

| Miss | What was measured | Not tested |
|---|---|---|
| The Brightwater mix | 440 puts a second for 312. The store takes 0.13 cores more and the nodes 0.19. Level 83 lost about as much, so the past adds little here | Loggers for 1.25 times the load |
| 50 fields | To the last acknowledgement, 8.7, 10.6 and 9.7 for 9.1, 10.2 and 11.0. So most of the loss is in the final flush and compaction. The two runs with two rounds of splits lost 26 and 31%, and that with one 10% | Splitting once, into more pieces |
| The step | The nodes took 2.34 to 2.38 of their 2.4 cores, with at most one seal. Calm already took 1.03 to 1.12, where the script asks for a quarter of the quota; 0.6.0 took 0.79 to 0.93 | |
| The storm, the connections, 150 processes, overload, narrow lines | No profile | |

In the small run's profile the allocator had 9% of the samples, wake-ups 9%, copies 7% and the parser's inner loop 3%. Nothing else reached 2%.
