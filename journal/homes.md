# Homes

## The problem

Writers, owners and parsers were placed apart, each by its own policy, and after the load had come. On 30 small nodes a tenfold step made writers divide,
seal each other and divide again, and about half of the load was saved. The guess was that one home for each partition, spread in advance, would take the step with no move,
and cost less in calm.

**Measured, the guess holds only in part.** Homes save an eighth of the CPU on 150 processes. On 6 they cost more, and they did not mend the step.

## The design

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who plans? | The steward assigns shards as before, to homes only. A writer hands on what its node does not own | Orders to writers. Drains, failovers, splits and merges would each have needed one |
| A shard that moves to a home with an older stream | That home gets a fresh stream, and folds its own into it | A record that allows the move. Manifests compare a stream and a slot as one number, and `models/moves.pml` loses a write in three steps with it |
| A body with lines of several homes | The receiver glances at it. If it straddles, or comes back, the receiver parses it and sends rows | The home forwards the strays. They would need the receiver's ID and slot in each stream to take effect once, which is a second write protocol. Not built |
| Credit | The home bounds the text that it works on and queues, and refuses the rest unparsed. The receiver then refuses that database unread for 0.3 s | A grant for each sender. With 150 senders, one body each is already too much |
| Where the plan is kept | In a tagged extra of the stream plan, which older releases pass over | A new record, which a lowering would have to clear |

## Figures

One machine of 32 AMD EPYC cores, with two or four variants side by side, each with its load tool on cores of its own (`experiments/homes`). **Each figure is one run**, and neighbours slow each other, so only figures
of one scene compare. Every variant had the other new formats up to level 83. "Mended" is the old placement with a longer patience for slow writers. No run of the two mixes had a wrong answer. The step's count of them was not kept.

| The mix through a roll of 6 | Cores of nodes | Of the store | Puts a second | Write p99 in restarts, ms |
|---|---|---|---|---|
| Mended | 1.85, 1.81 | 0.48, 0.46 | 315 | 23, 22 |
| **Six homes, one logger** | 1.92 | 0.50 | 314 | 23 |
| Three homes | 1.95, 1.89 | 0.73, 0.71 | 660 | 46, 27 |
| Three, bodies passed | 1.99 | 0.73 | 646 | 63 |
| Three, bodies and queries passed | 1.98 | 0.72 | 648 | 29 |
| Six homes | 2.20 | 0.92 | 896 | 26 |

A put with its read of the tail costs the store 0.7 ms, and each logger makes its own. That is more than the fetches that a home saves. So a cluster of up to 8 keeps as few loggers as its load needs.

| Scene | Mended | Homes |
|---|---|---|
| The mix on 150: cores of nodes; store; write p99 | 3.57; 0.70; 20 | 3.10; 0.67; 18 |
| The same with S3's latency; puts a second | 3.37; 0.40; 216; 73 | 3.16; 0.37; 222; 77 |
| A fifth of the utility mix on 6, with three homes | 3.83; 0.63; 37 | 4.27; 0.91; 20 |
| Goodput at three times capacity, 3 nodes on one core | 43% of 10.9 million | 65% of 9.3 |
| The same, 10 nodes on two | 84% of 13.6 | **50%** of 14.9 |

The last row's cause is not known. One suspect is that the ten nodes each count two cores as their own, and so give five times too much credit. The utility mix with bodies passed took 6.1 cores, and with six homes 8.2, but the host
was slow in that scene.

| The tenfold step on 30 nodes: share saved | 0.08 cores each | 0.14 | At 0.14: calm cores; shards; scan calls in calm |
|---|---|---|---|
| Mended | 6% | 54% | 0.87; 96; 146 |
| Homes, partitions small in advance | 4% | 29% | 1.30; 160; 203 |
| The same, with three times the linger; with 12 loggers | 18% | 21% | 1.28; 149; 280 |
| **Homes, partitions as large as before** | 19% | 56% | 0.91; 82; 18 |

On this host, with four clusters at once, calm took 1.2 of the 2.4 cores where it had taken 0.6 alone on another. So the step did not fit, and these are figures of overload. Whether a step that fits moves nothing is
still unmeasured. Two things do show:

- **Small partitions do harm.** A sender's body has many tables, so it straddles every cut that is not between sites. Each piece is another batch, and another scan. The lower threshold was taken out again.
- Seals of live writers were 0 to 7 a run in every variant, where 0.6.0 had 80 to 305 in longer runs on the other host. A node now knows its quota, and a writer earns patience by answering slowly. That alone did not raise the share saved.

What is left in the step is cold schemas (1,500 to 2,000 loads a second), and splits and moves by nodes that are full. The next things to try are to move nothing while most homes are pressed, and to have a home
return a straddling body's rows so that no receiver needs a schema.

One more mend was tried and taken out: no evening out of streams towards a writer that is itself over its limit. A test rightly wants a heavy stream to shed to a much lighter one even then.

## Live rows before backlog

A sender that comes back sends old and live rows over one connection, so its recent requests say little. Each body is judged by one of its own times instead, against the freshest of its database. The bytes of backlog in
progress are halved while over a tenth of live writes are slow. Equal shares for live rows and backlog were not built: a database with half of the live load would get less than it needs.

| The catch-up, a fifth, on 8 cores | Without | With |
|---|---|---|
| Failed attempts, backlog's left out | 133,351 | 0 |
| Live write p50; p99, ms | 7,537; 28,836 | 31; 354 |
| Million points saved a second | 8.0 | 14.4 |

At first every body that had to give way made room for the next to be read. A loader with many large bodies then filled the queue and got 503, where it used to wait. Now only a database that has live rows too is read ahead.

The gate of 250 ms is still missed. Each database may always run one write of backlog at each node, which is the likely floor.

## Against 0.6.0, and what is open

Commit `4cc4a9e`, which has few loggers in a small cluster, then ran in turn with 0.6.0, three times each, with all the new formats on. **It was worse in the catch-up:** 7.2 to 8.0 million points a second,
against 14.9 to 17.8. In the first pair 68,790 attempts failed against 5,627, and the mix through a roll took 2.30 cores against 2.00. So the good figure above did not hold. The two differ in the number of loggers, in a warm-up of 5 s for 15,
and in other commits. The first suspect is that one logger now meets the step, and more come only with the next survey. Try `--streams 3`. Giving way has not been measured at level 67.

`windlass-check` ran twice, on a debug build and a crowded machine, with kills, pauses and cuts.

| Run | Result |
|---|---|
| 9 nodes, rolled from 0.6.0 and raised, seed 347185958 | No violation |
| 10 nodes, `--split-above=500 --balance-interval=2s`, seed 342498582 | **Not every node served 45 s after a paused writer woke.** Nothing was lost or wrong in the history, but the run ended before its audit |

In that run streams were sealed 23 times in 80 s while shards were split and moved, and the checker itself stood still for over a second. It looks like overload that feeds itself, and [so it was](bugs/cluster-three_homes_drown.md).

## The way back

Nothing stored changes. Once the level is below 82 the plan is not read, writers go back to dividing, and the steward spreads shards over all members by its usual balancing. A lowering must only wait out
passed bodies of over 2 MiB of text, which an older writer would hand back. This has not been run.
