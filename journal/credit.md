# A window that follows credit

**Problem.** On separate machines, 0.8.1 refused writes from 20 million points a second on, with half of its cores idle. Its [window](admission.md) was what a node had
saved in 30 ms. Once a write takes longer than that, the window shrinks to its floor of 2 MiB and stays there. Writes took 36 to 42 ms because of the network alone.

The time that a write takes cannot tell a long way from a queue. The quickest write does not help: it was a lone small one, and took a tenth of the usual time.

## The options

| Design | For | Against |
|---|---|---|
| A wider floor | Carried the utility mix on one machine | Any fixed width is too narrow for some store, and protects no small tenant. With a window of 7 to 60 MiB its p99 was 59 and 78 ms, against 19 |
| A target of twice the usual time | Needs no signal | A queue becomes the usual time, and the target rises to its cap. Not built |
| No window at the door, only credit from each home | One control | Nothing bounds the queue for a receiver's own cores. Not built |
| The demand for cores, from the kernel | Exists, for placement | Counts flushes and merges, which only take idle cores, and one node's share of a full host looks small. Not built |
| A home reports its own lag | Sees a home that lacks cores | 0.8.1 answers any report with one batch at a time, so a storm on a full host would feed its own trouble. Not built |
| **Widen until a task wakes late or a home reports a queue** | Goes by what is short. No new message | The old rule stays, as the least window |

The door and the way to each home now share one rule (`crates/stream/src/credit.rs`). A write that met no queue adds its bytes, up to twice what is in use. One that met a queue takes off half of them.
A report counts only for the database that got it, so one that is held back narrows nobody's window.

Backlog had a limit of its own, which halved whenever live writes took over 60 ms: the same mistake. It is now the second class of the one queue.

A writer reported a queue whenever eight slots were in flight, which on a distant store they always are. It now does so only if more waits than the next slot takes away, too many bytes are in flight, or the store has stalled.

## Figures

One machine of 32 cores, on which compilers kept the other cores busy. Each figure is one run, and the same code gave a backfill 18 and 26 million points a second.
Runs were in turn. "Before" is the commit before this change. All ran without the rule that large databases run no backlog while live writes wait, which only the model has tested.

| Scene | | Before | After |
|---|---|---|---|
| `stress overload --times 3 --duration 12s --nodes 10 --cores 2` | Goodput, % | 87, 70, 95 | 56, 88, 74 |
| | The same, million points a second | 7.1, 7.5, 9.7 | 5.8, 8.6, 8.7 |
| | A small tenant's writes, p99 ms | 590, 848, 778 | 750, 606, 569 |
| `stress backfill --duration 8s --nodes 3 --cores 6` | Million points a second | 19.4, 18.1 | 16.3, 12.7, 22.5 |
| | A small tenant's writes, p99 ms | 16, 16 | 23, 16, 18 |
| `run --utility --scale 0.2 --catch-up --cores 8`, with the placement of 0.8.1 | Million points a second | 7.6 | 12.8, 12.7 |
| | Failed live attempts | 19,272 | 8,338; 6,909 |

In simulated time, a node that is offered 100 MB a second over a way of 40 to 250 ms refuses nothing, and after 5 s delays nothing.

**On separate machines the whole mix was still refused,** in one run with this window. The floor was no longer the limit: windows were 20 to 90 MiB, except while the host stole half of a node's cores.
One home had a full link, and its slots took 200 ms. Every node has one window for all homes, so each refused writes while it had 2 to 4 cores idle.

## Wrong turns

| What was tried | What happened | Now |
|---|---|---|
| Doubling right after a queue | The report comes a round trip late. In the model the window swung between 2 and 5 MiB, and a small tenant waited 101 ms where 83 are allowed | For 3 s it grows four times slower |
| Cores are short if the lag is a sixteenth of a write's time | A deeper queue raised its own threshold. Under overload the median write took 354 ms and the window was 6.4 MiB. 52 attempts timed out | 4 ms. The median lag was 1.0 ms with three quarters of the cores busy, and 10 to 16 under overload. The window there is 2.4 MiB |
| Large bodies earn credit like any other | One slow moment opened the window, and its depth then kept writes slow. The backfill ran at 29 and 55 million points a second, and the small tenant's p99 was 78 and 59 ms | Beside a small tenant they earn none until all have been slow for 0.4 s |
| Refusing by the queue's rate while the window still widens | A step from idle over a way of 250 ms lost 243 of 20,000 writes | The door refuses nothing unread meanwhile |
| One write of backlog may always run, as in 0.8.1 | A broker's backlog is 1.7 MB a body. In the catch-up it had half of the points while live writes were refused. In the model, 56% of one fleet's live writes were | Only for small databases, and those with no live rows |

## What is left

Three other bounds remain. The memory for rows (`ingest/src/room.rs`) and the writer's queue (`stream/src/writer/queue.rs`) are budgets of memory, shared fairly, with no feedback.
A home still queues and refuses referred text by itself (`ingest/src/refer/credit.rs`), since one body from each of 150 receivers is already too much for a small one. Its timers could give way to the trials of a database that is held back. That was not measured.
