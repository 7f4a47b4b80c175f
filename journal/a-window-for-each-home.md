# A window for each home

**Problem.** On separate machines one home's link was full, and all six nodes refused all databases. A node had [one window](credit.md) for all homes.
Writes for the slow home filled it, and that home's reports narrowed it. The planner measured cores, and so saw nothing to relieve.

## The options

| Design | For | Against |
|---|---|---|
| A door for each home | The obvious one | The door knows a body's database, and not its homes. Not built |
| A write leaves the window when it is handed to a home | No timer | Needs a call back from the streams. Writes that were counted when their home fell silent stay counted. Not built |
| Credit for each database, halved when its writes are slow | Reuses the rule | The delay swings to twice its target, which with the wait at the door passes a write's 4 s. Not built |
| **The window forgets its writes while the cores keep up, and each database is held to what it saved in 0.6 s** | Each resource has one control. No message changes | A slow home's own databases wait 0.6 s |

| Resource | Its control | Signal |
|---|---|---|
| The node's cores | The door's window (`door/src/admission/window.rs`) | How late a task wakes |
| A home | The way to it (`stream/src/window.rs`), where databases take turns | Its verdicts |
| A link, a disk, or anything that reports nothing | The database's lane (`admission/lane.rs`) | What it has saved |

That deletes the door's credit, its careful time, and the record of which home held up which database. The memory for rows, the writer's queue and a home's queue of text remain. They were not measured for removal.

A home counts as full if its slots take twice as long as the usual logger's and 100 ms more, in two rounds (`cluster/src/choke.rs`). The load that choked it is remembered, or it would be given back at once.

Old rows count as live up to an eighth of their database's fresh bytes, for senders whose clocks lag. Telling those from a backlog by their pace needs state for each connection or series, which a balancer defeats. That was only weighed.

## Figures

One machine of 32 AMD EPYC cores, at a load average of 50 to 130 from compilers. Each run had 8 or 16 cores to itself, and each figure is one run. Only 0.8.1 was built with a profile, which is worth about a sixth.
"Before" is the commit before this change.

| Scene | | 0.8.1 | Before | After |
|---|---|---|---|---|
| 4.4 million points a second on 6 nodes; the busiest home's link is cut to 200 Mbit/s | Saved, million a second | | 3.64 | 4.42 |
| | Failed attempts in 40 s | | 27,309 | 1,635 |
| 3.5 million; the store's disk is held to 70 MB a second | Saved | | 2.57 | 2.71 |
| | Failed attempts in 30 s | | 22,136 | 12,946 |
| `run --utility --scale 0.2 --catch-up --cores 8` | Saved | 10.7 | | 17.7 |
| | Failed live attempts; their p99, ms | 289; 1,425 | | 0; 225 |
| `stress overload --times 3 --duration 12s --nodes 10 --cores 2` | Goodput, % | 80, 88 | 81 | 79, 85 |
| | A small tenant's writes, p99 ms | 451, 444 | 811 | **4,047**, 635 |
| `small_nodes.py --quota 0.12` | Saved, % | 54, 68, 66 | 12 | **58, 42, 53** |
| The same with `--quota 0.2`, where it fits; side by side | Saved, %; failed attempts a second | 95; 0 | | **84; 194** |

- The disk stayed at its limit in both builds. So a slow disk alone does not make admission collapse. The whole mix's collapse on a disk also had queries stalled behind splits.
- The first two scenes, both of overload and the step's 58 ran before the cure of the third wrong turn below. That may explain the 4,047 ms, with 45 failed requests. It was not run again.
- **The step is still worse than 0.8.1.** Only the 68 and the 42 ran side by side. It fitted no build's quota on this host: calm took 1.2 to 2.2 cores where it takes 0.9 on a quiet one.
  All 30 nodes were equally full in both builds, so that gap is the cost of a point.
  Where the step fits, the gap is placement: 0.8.1 was done after 20 s with 36 streams, and this was still moving shards after 40, with 75. Dearness and slow slots are the suspects, and were not tried apart.
- S3's latency was run only in simulated time.

## Wrong turns

| What was tried | What happened | Now |
|---|---|---|
| Forgetting only while the lag is under 4 ms | Weighed against the whole mix's run, where threads waited twice as long as they ran beside idle cores | Less often as the lag grows |
| The same without an upper bound | In the model a small tenant waited 218 ms on a full core, where 150 are allowed | Never from 20 ms on |
| A lane's rate from the bytes that it saved | Writes that begin together end together, and look like a high rate. Fifty lanes grew by a fifth in each round trip, until they had all the memory | Bytes count for less the longer they took |
| Halving a home's window at a report | A distant store at its limit was used to about 87% | A quarter is taken off |
| Slow at twice the usual and 50 ms | A machine that lost a third of its cores to the host was relieved again and again, at more cost than gain | 100 ms, and not just after a move |
| That alone | A choked home gets less through, so it looked light, was given shards, and was excused for the move | It takes nothing while it is slow |
