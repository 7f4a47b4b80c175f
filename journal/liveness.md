# One liveness service

## The problem

0.6.0 had four ways to suspect a peer, each with its own pings, witnesses and memory of slowness: evictions, appeals about a writer, stand-ins for an owner, and the log's doubts.
Each judged one member at a time, and none knew of the others' findings. With one zone of three silent, a stand-in moved one owner's shards every 3.6 s, perhaps to another
node of that zone. Queries stalled for 2.4 s on 12 nodes and 7.4 s on 48. A zone that lost a tenth of its packets answered every ping in the end, and kept its work.

## The design

The verdict is a state in the catalog, between working and evicted. Every role already asked whether a member *takes work*, so the one mark moves the steward, the coordinator,
relays, gatherers, homes and followers. A cordon is the same state with another cause. Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who judges | Three judges, one a zone. Accusers only appeal | Each accuser. On 150 nodes, 100 of them would each connect to the 50 silent ones and to witnesses |
| Whom a judge tries | The whole roll, up to 256 | The accused. Its work would go to an idle spare in the same dead zone, which nobody had had cause to accuse |
| Streams | Sealed after the verdict is committed | Sealed by the judge, to be in the same entry. That saves a commit, but a seal needs no majority: one that a cut-off zone had begun would land when the zone returned |
| Telling loss from load | A probe that a later one on another connection overtakes | Its delay, which on a crowded machine looks the same. The kernel's count of retransmissions, which the simulation does not have |
| Progress | Any reply ends a silence, but only slows the clock of an unanswered large probe | Replies alone: a node whose large packets vanish still acknowledges writes. Probes alone: that was 0.6.0 |
| Evicting the sidelined | The steward, with witnesses | Their watchers, each of which calls the whole roll |
| Calls under way at a verdict | Fail once | Fail for as long as it is sidelined. A long export would not survive a pause of 0.3 s |

## What was not replaced

- **The detector** still evicts where no judge hears half of the members, or nobody calls the member. Its rules for minorities took a dozen bugs to get right, and a cluster below level 84 needs them in any case.
  It now spares a member that completes calls, and leaves the sidelined alone.
- **The log still asks a silent coordinator whether it is there.** It was taken out at first. But a verdict is a commit, and a coordinator that has lost only the store would have held schema writes up for 2.6 s in place of 0.6.
- Stand-ins (`cluster/src/stand_in.rs`) and appeals about writers (`stream/src/link/level83.rs`) act only below level 84.

## Wrong guesses

- **Recent work was taken for life.** A node that had completed a call in the last 1.2 s was not evicted, so a killed one stayed for that long. Only work that is completed after the accusation counts now.
- **A lossy zone was judged member by member.** Trials that ran out of time acquitted two of four. The zone was whole only at a second verdict, 3.2 s after the loss began.
- **Judges opened 32 connections a second** to be ready for a hearing, which made their traffic follow the cluster's size. It is 4.
- **HAProxy.** `tcp-ut 2s` on the `default-server` line changed nothing in 2.6: 14.6 s in a cut of 10 s, against 14.0 without. On each `server` line, with keepalives, it gave 2.5 s. The file has 2.5 s, so that one lost
  keepalive closes nothing. `shutdown-sessions` cannot tell a silent node from one that drains.

Each node finds a dead store process by itself, in 0.18 s, and the commit, the seal and the claim would do so one after another. So a judge that misses a whole zone has the successors probe
the store at once. That was added by arithmetic, and its gain was not measured by itself.

## Figures

`tools/check/zone_loss.py --calm 6 --cut 10 --after 5`, three runs each, on 32 idle AMD EPYC cores. The 150 nodes had them all, and the other four scenes ran side by side. **0.6.0 was not run beside them.**
Its column is from earlier runs on six cores. No answer was stale and no row lost.

| Nodes, store processes | Failed | Slowest write, s | Slowest query | First verdict after | Slowest in the return | 0.6.0's slowest query |
|---|---|---|---|---|---|---|
| 12, 3 | 0 | 0.32; 0.28; 0.28 | 0.31; 0.31; 0.31 | 0.18 to 0.20 | 0.04 | 2.4 |
| 48, 6 | 0 | 0.86; 0.35; 0.50 | 0.88; 0.75; 0.91 | 0.21 to 0.22 | 0.04 | 7.4 |
| 150, 6 | **3**; 0; 0 | 0.99; 0.37; 1.10 | 0.98; 0.72; 1.07 | 0.17 to 0.22 | 0.17 | 20 |
| 12, 3, `--then-restart-store --cut 16` | 0 | 0.31; 0.32; 0.29 | 0.31; 0.31; 0.31 | 0.18 to 0.22 | 0.03 | Failed |
| 12, 3, `--loss 10 --cut 15` | 0 | 1.84; 0.65; 0.67 | 0.75; 0.98; 0.31 | 0.8 to 1.8 | 0.04 | 3.3 |

- The verdict takes as long at any size. With six store processes, a commit, a seal or a claim then often waits until 0.7 to 1 s. That is how long a store process takes to count a peer as down, so the suspect is one that
  holds no replica of a group and forwards to its dead leader. That is not confirmed.
- **The three failures on 150 nodes are unexplained.** They were quick, and the last came 9.2 s after the cut. Their texts were not kept. A healthy node may have been evicted.
- From 5 s after packets began to be lost, the p99 of writes was 22 ms against 7 to 8 in calm, and that of queries 23 to 26 against 5 to 6. The difference matches the 15 ms for which a lookup waits on a confirmer in
  the lossy zone. Nodes now choose another, and all leave a silent zone's store processes at the verdict. Neither change has been timed.

## The history checker

It ran twice with the new faults, on 9 nodes, at a load average of 80 to 136. The first run, of 12 faults, found no violation. The second found that the others did not serve within 45 s of a one-way cut, and was stopped before its audit.
Queries were slow on all nodes then, also between faults, so the machine may be why. But an earlier cut of that run showed a real gap. A zone that could be called, and could call neither a judge nor the store, kept its
work until its eviction after 24 s, since a node had to ask to be sidelined. A judge now also goes by the answers to its probes, which say whether the store is silent.

The machine was not why: the seed repeated it, and it was [a bug](bugs/members-zone_that_cannot_call_out_keeps_its_work.md). In that repeat, at a load average of 86, writes also timed out for 30 s after the healing.
That part is unexplained. With the fix, and the data in memory, the seed passed. So did 200 s of random faults with `--heir-above 1`, on 6 nodes and 6 store processes.

## Before it was turned on

These are single runs of debug builds on a crowded machine.

| Question | Found |
|---|---|
| Does a stall fail requests? | 43 pauses of 0.2 to 1.05 s in a minute, each of any of 3 nodes and 3 store processes, failed none of 7,810. There were 7 verdicts, 3 seals and no eviction |
| Does a cordon? | Five, of zones and of a node, took 0.3 s each, the store's leaders included. No write or query failed |
| A rack of 6 in 16 without the store | Writes stopped for 2 s, against 27 s at level 83 |
| `--loss 10` on 12 nodes | From 5 s on, the p99 of writes was 16 ms against 15 in calm, and that of queries 14 against 13. A calm that slow could hide the 15 ms seen above |

Giving up the calls to a sidelined member was wrong where nobody else can answer. Reading the code showed two such calls, for a prepared statement's values and for the scans that a sweep must outlast. They are now made once more.

No code became dead: a cluster at levels 67 to 83, in a roll or after a lowering, needs all of the older ways.
