# A roll, a raise and a lost zone on 150 machines

## The question

[The last run on 150 machines](zones-on-150-machines.md) stalled for 4 s at the end of a roll and at the raise, and for 5 s in a lost zone. 150 processes on one machine show none of that:
their packets take no time, a busy node borrows the cores of idle ones, and all share one queue for the cores when a zone goes. So one machine cannot say:

1. Whether those stalls are still there after the changes to [homes](homes-parse-all.md), [the store](store-outsiders.md) and [liveness](slow-is-not-dead.md), and what each waits for.
2. Whether a true `upgrade roll` from 0.8.1, which restarts 25 nodes at once, fails a request under the Brightwater mix and a storm of 5,000 columns a second.
3. Whether a node that sleeps for 90 s through the raise gives a wrong answer.

| Machines | Why no fewer |
|---|---|
| 150 nodes of one core, in three zones, 3 ms apart | It is the customer's cluster. The number of homes, the relays and the width of a step follow from it |
| 6 store processes of 4 cores | The store's waits show only with more than three |
| 1 machine of 8 cores for the load and the roll's command | The tool takes about three |

## The first run

The new build was `0bdd91a8` without its profile, and with `experiments/fleet-on-machines/tracing.patch`, which logs slow calls and lets signals switch the storm. The scripts are beside that.
The machines were virtual (AMD EPYC, 4 GiB a core), and their packets go through a tunnel that runs on the same core. Every figure is from one run of 789 s.

`upgrade roll --exec` named each step's nodes and waited while an operator restarted them. After it, one node was put back to 0.8.1. That one and a home were paused for 90 s, with the raise in the middle.
Then a zone was cut off for 30 s, with its two store processes.

**No answer was wrong:** 2 million requests were checked, and 295 million points audited. The old node woke, served nothing, and exited with both levels in its message.
**But 101,634 attempts failed,** and the slowest request took two minutes. Those include the few that went to the paused nodes and the lost zone before they counted as not ready.

| Stage | Seconds | Failed attempts | Write p50; p99, ms | Latest row p50; p99, ms |
|---|---|---|---|---|
| 0.8.1, the mix | 45 | 0 | 22; 68 | 11; 40 |
| 0.8.1, with the storm | 20 | 0 | 34; 279 | 20; 171 |
| The roll's first 114 nodes, none of which was a home at first | 242 | 9,877 | 31; 10,000 | 15; 2,000 |
| The last 36, with nearly all homes | 100 | 21,374 | 36; 52,000 | 17; 6,300 |
| The store's roll | 55 | 1,352 | 33; 7,700 | 16; 3,400 |
| The pauses and the raise | 159 | 43,460 | 33; 49,000 | 17; 21,000 |
| A zone is cut off | 31 | 11,914 | 36; 19,000 | 33; 23,000 |
| The storm has ended | 68 | 5,351 | 31; 37,000 | 16; 8,100 |

The roll's judge rejected the release at 114 nodes, rightly: one of them had been evicted. The rest ran with `--no-judge`.

### Where the time went

| | The roll | The raise | The lost zone |
|---|---|---|---|
| A machine has finished when | It is ready on the new release | It has applied the raise | Its catalog shows a writer for every stream |
| The limit | 94 s: 16 windows of 4 s, and 8 steps of a grace of 3 s and a start of 0.7 s | 15 ms: five round trips, for the order, a replicated put and two levels of pushes | 0.35 s: two silences of 0.1 s, an election of 0.1 s, and 15 round trips for the verdict and a seal |
| Half; 90%; the last | 155; 258; 315 s | 0.26; 0.28; 1.41 s from the command's start. The first had it at 0.19 | 1.33; 1.44; 1.85 s, of 100. The verdict reached them at 0.58; 0.65; 0.92 |
| One node's own restart | 5.4; 13.3; 41.7 s | | |
| Homes: computing; sending; disk; stolen; idle | 13; 26; 0; 6; 53% | 23; 30; 0; 12; 30% | 17; 28; 0; 9; 42% |
| Other nodes | 5; 12; 0; 3; 79% | 5; 10; 0; 1; 82% | 8; 15; 0; 3; 74% |
| The store | 4; 20; 2; 4; 70% | 5; 24; 3; 1; 67% | 7; 27; 2; 1; 63% |
| What the idle waited for | Their turn: the windows, and an operator who took 5 to 20 s a step | The entry | The verdict, and then 13 seals |
| Why the last were last | Homes go last. Three that became the steward in turn drained for 27 to 38 s | It was the slow machine below, with its core full | That one, and one more. The last stream's seal came 0.3 s after the others' |

Computing is the process's user time. Sending is its system time, with the tunnel and the kernel. Disk is the wait for it. All are from `/proc`, five times a second, and the sampler took the rest.
The shares cover the whole roll, and the first 1.7 and 2.4 s of the others. The moment of the cut is known to 0.1 s, from the first calls that hung.

So the raise and the failover are quick, and no machine waits for a disk. **What fails requests is one home at a time whose core is full,** and sending costs such a home twice its computing.

### The causes

**A slow machine fell again and again.** Its host took 28% of its core when it was busy, and the tunnel 42%. So it was full at 27% of its own, which no gauge took for full.
A third of all writes had a line for it. It was sidelined, passed its probation of 6.4 s while idle, got all 44 shards back, and was full again within a second. That went on for the last five minutes,
and hides whatever else the store's roll, the pauses and the zone would have cost.

**Over half of a full home's messages were about whether it was alive.** Every member waits for it, so every member probed it. In 20 s of that:

| Calls a second | In calm | While one home was full |
|---|---|---|
| Writes and scans that it answered late or never | | 450 and 310 |
| Probes, of 2 KiB each way, in the whole cluster | 740 | 2,211 |
| Appeals to judges | 11 | 367 |
| Detours | 1 | 535 |

Its answers took 2.5 s, and it settled no slot at all. A judge has many probes waiting at such a peer, so an answer is always just arriving. It took that for a prompt one, and offered a detour.
Each detour gave up the calls under way, which were then sent again. This also explains the "5 s in a lost zone" of the last run as far as this one can: the streams had writers after 1.4 s,
and what lasted was the stand-ins' full cores. No write waited for the eviction. Only the calls that close a scan did.

**A new home's first seconds are its dearest.** It asked for 371 blocks of the catalog in one second, from as many members as it could reach, with a handshake for each. A hundred members connected to it at the same time.

**The roll's end.** Nodes that lead go last, and a step is a sixth of the nodes. So one step held nearly all homes, and the steward. Twenty nodes could not hand over within their 10 s, and their
stand-ins replayed unflushed rows. That is the stall of 4 s of the last run, which restarted them within six seconds. The raise has no stall of its own: the coordinator's replay of the log, which was the lead, did not show.

**Four nodes of 0.8.1 were killed for memory,** at 3.8 GB with `--memory 2GiB`, while 80,000 tables were made. [Relays copied the log for every call.](bugs/relay-copies-the-log-for-each-call.md)

### Mistakes

- The first start was thrown away. `perf record -p` spins once any thread of its process has ended, and took three quarters of each home's core. The first guess blamed the tunnel.
- Copying 300 MB to one-core machines under load stalls them. Copy first.

## The changes

| Change | By itself | Not chosen |
|---|---|---|
| A step has a sixth of the nodes that lead | Not measured alone. A roll of 150 has 11 to 13 steps in place of 8 | Spreading them over all steps: their roles would go to nodes that restart later |
| A judge offers no detour to a member whose last answer took over 0.2 s | In a simulation of 64 nodes with one home 0.9 s behind: no detour, for 5. With the next change alone a write there got 504 | Going by the slowest recent answer would leave a broken link unmended for 5 s after any hiccup |
| After probing a slow member, a node pauses for so long that 16 are at it at once. Judges do not, nor does a cluster of 16 | 392 probes for 616 there, beside 527 writes. It grows with the cluster | A fixed pause would delay finding a broken link in calm |
| A home that falls twice in ten minutes gives its place to a spare | In a simulation its shards come back once, and not again | A longer probation keeps it from clients too, and an evicted node has none. Replacing it at the first fall moves shards to a cold node where a warm one waits |
| Up to 32 writers, and the coordinator, read blocks from the store. Members stay connected to heirs | Not measured alone | |

Refusing work at a full home was not built here. Seven tenths of that core went to the tunnel and the host, for bytes that arrive whether or not they are refused.

## On one machine, after the changes

150 nodes on eight cores of a host whose other cores were all busy, in turn with 0.8.1. The new build had no profile.

| 5,000 raced columns a second, for 12 s | Cores | p99, s | Failed attempts | Probes and appeals |
|---|---|---|---|---|
| 0.8.1 | 6.8; 6.6; 6.6 | 25; 18; 10 | 14,951; 8,457; 1,443 | 276,000; 209,000; 151,000 |
| Now | 5.1; 5.1; 5.3 | 1.4; 1.8; 2.3 | 0; 0; 0 | 21,000; 18,000; 19,000 |

**The target of 2.3 cores and 60 ms is missed.** At a quieter moment `0bdd91a8` took 3.2 cores, with a p99 of 61 ms, in one run. Two thirds of that were the 147 nodes that only pass a request on,
at about 0.4 ms each: every one wakes with cold caches, and a third of the time is system calls. The profile has no peak. Fewer wake-ups would need clients that send to the home.

The history checker found no violation under the faults of zones (seed 946056266). On cores that a hundred other threads wanted, the same seed failed before its first fault, with writes that took 5 s.

60,000 devices on 6 nodes and eight cores, with `0bdd91a8`: 25,000 writes a second were saved, at a p99 of 3.1 s and 242 µs each. No device reconnected, so the connections are not the cause. The cores were full. One node logged for all,
every node had spread its tasks over threads that steal them from each other, and the queue of admission took a tenth of the time, since it looked at each waiting database for every write. That has not been measured again.

A lost zone, on 36 nodes with two fifths of the mix, in one run each: the slowest request took 1.11 s with 0.8.1 and 0.71 s now, and none failed.

## The second run

### The question

The changes are about a core that is full of packets, and about machines that differ. One machine has neither. Does the same cluster now go through the roll, the pauses, the raise and a lost zone without a failed request?
0.8.1's own homes failed writes under the storm before any of them was restarted, which no later release can mend. So this time the nodes roll under the mix alone, and the storm begins after that.

### The answer

**No, but the roll nearly does.** The build had the changes above and the admission by database, again without its profile. It was one run of 769 s, on other machines of the same kind.
No answer was wrong among 1.5 million requests, and 320 million points were audited. The paused node of 0.8.1 exited as before. Two more nodes of 0.8.1 had been killed for memory while the tables were made,
so the bound on replies has only its test.

| Stage | Seconds | Failed attempts, apart from those at paused or lost nodes | Write p50; p99; slowest, ms | Latest row p50; p99, ms |
|---|---|---|---|---|
| 0.8.1, the mix | 37 | 0 | 34; 105; 374 | 17; 59 |
| The nodes' roll, in 11 steps. Its judge passed it | 234 | 35 | 36; 705; 6,700 | 19; 672 |
| The store's roll | 43 | 0 | 38; 163; 552 | 19; 134 |
| The new release, the mix | 42 | 0 | 38; 128; 501 | 19; 95 |
| The storm begins | 12 | 0 | 40; 433; 816 | 22; 433 |
| A home and a node of 0.8.1 are paused | 31 | 2,425 | 42; 11,000; 19,000 | 24; 1,500 |
| The raise, and their waking | 99 | 0 | 40; 552; 2,900 | 23; 526 |
| A zone is cut off | 30 | 1,575 | 44; 7,700; 19,000 | 26; 7,000 |
| **It returns.** The storm ends after 40 s | 135 | 28,222 | 61; 73,000; 107,000 | 46; 23,000 |
| Another is cut off, under the mix alone | 25 | 110 | 53; 6,000; 24,000 | 30; 5,500 |
| It returns | 34 | 774 | 51; 3,400; 13,000 | 30; 30,000 |

The latencies include requests that first went to a paused or lost node, and waited there for the client's time-out. The roll's 35 failures came within 10 s, while every home still ran 0.8.1. Their cause was not found.
The steps that restarted homes failed nothing. The two rolls had different loads, so how much of that the narrower steps gained is not known.

| Half; 90%; the last | Limit | Measured | Homes: computing; sending; disk; stolen; idle |
|---|---|---|---|
| The roll | 117 s, for 11 steps | 122; 173; 222 s | 12; 23; 0; 5; 58% |
| One node's own restart | 3.7 s | 5.3; 5.6; 6.9 s | |
| The raise | 15 ms | 0.08; 0.10; 0.27 s. The first had it at 0.05 | 22; 30; 0; 6; 40% |
| Every stream has a writer, after the first cut | 0.35 s | 1.2; 1.3; 1.5 s. The verdict: 0.5; 0.6; 0.8 | |
| After the second | 0.35 s | 2.3; 2.3; 2.8 s. The verdict: 0.8; 1.0; 1.3 | 19; 27; 0; 5; 46% |

The last in the roll were the homes, by design. The second cut met a cluster that the collapse had left with 81 streams.

**The mix took 10.5 cores with the store, against 7.6 on 0.8.1,** where the target is 0.8 times. The two are not alike: 0.8.1 was in its first minute and the new release in its seventh, just after the roll,
below its level, and without a profile.

### What stands in the way

A one-core home is half idle in calm here, and is full once its own share reaches 27 to 30%. Taking over a home's load with cold schemas, beside the requests that have queued up, needs more than that.

1. **A zone's return is worse than its loss.** Its homes had been evicted, and all their shards came back within 8 s. Four of them stayed full for 10 to 20 s at a time, and three were then sidelined as lossy. Shards should come home a few at a time, each wave once the last has left its new owner at ease.
2. **A stand-in takes a home's whole load.** After the cut, two were full for 7 and 11 s. With over a hundred idle members, several could share it.
3. **The steward does not count stolen time.** The fullest home's loop ran for 29% of the time and waited for 61%, and the host took 22% of its core. The cluster kept 17 homes for 90 s of the collapse. The time that a loop sleeps would show it directly.
4. **A full home still serves requests whose clients have given up,** since the time in its sockets is not counted.

## The third run

### The question

[Shards now come home in waves](moving-under-load.md), three members share a failed home, stolen time counts, and a roll waits for its nodes' shards. A model and 24 processes on one machine show that those act as meant.
Neither has a core that is full of packets, which is what failed the requests. So: do the same machines now go through the roll, the pauses, the raise, a lost zone and its return without a failed request?

The cluster and the order are those of the second run, so that the stages can be set side by side. Fewer nodes would have the same homes, but not the hundred peers that connect to a new one. The build was `58071904`, with no tracing. It has the release's placement, and lacks some late fixes elsewhere.

### The answer

**No. A paused home now fails nothing at the other nodes and a zone's return little, but a lost zone and the roll still do.** It was one run of 771 s on other machines of the same kind, and took 51 core-hours after their start.
No answer was wrong among 1.5 million requests, and 293 million points were audited, in a tenth of the tables. The paused node of 0.8.1 exited as before.

| Stage | Seconds | Failed attempts | In the second run | At paused or lost nodes | Write p50; p99; slowest, ms | Latest row p50; p99, ms |
|---|---|---|---|---|---|---|
| 0.8.1, the mix, from its first second | 44 | 2 | 0 | | 31; 1,700; 5,700 | 16; 1,000 |
| The nodes' roll, in 11 steps. Its judge passed it | 300 | **534** | 35 | | 34; 705; 8,900 | 16; 552 |
| The store's roll | 39 | 0 | 0 | | 42; 308; 816 | 18; 155 |
| The new release, the mix | 52 | 0 | 0 | | 53; 266; 1,500 | 30; 180 |
| The storm begins | 15 | 0 | 0 | | 46; 339; 705 | 30; 241 |
| A home and a node of 0.8.1 are paused | 32 | 0 | 2,425 | 50 | 40; 477; 5,700 | 21; 526 |
| The raise, and their waking | 94 | 0 | 0 | 29 | 46; 374; 2,600 | 24; 253 |
| A zone is cut off | 33 | 1,060 | 1,575 | 1,255 | 61; 5,500; 11,000 | 33; 5,700 |
| It returns. The storm ends after 40 s | 88 | 68 | 28,222 | **4,720** | 40; 5,200; 16,000 | 22; 777 |
| Another is cut off, under the mix alone | 27 | **277** | 110 | 558 | 38; 6,000; 13,000 | 16; 3,500 |
| It returns | 47 | 6 | 774 | 409 | 34; 1,300; 6,300 | 17; 2,800 |

The attempts at a returning zone's nodes are set apart for the whole of its stage, also after each had joined again. The second run may have counted those, so the fair figures for the returns are 4,788 and 415.
Each side is one run, so no difference can be put down to one change, and the small ones may be the machines'.

| | Measured | Homes: computing; sending; disk; stolen; idle |
|---|---|---|
| The first cut: five streams were taken over, after the verdict | 0.9 to 1.0 s | 15; 24; 0; 8; 50% |
| The second: sixteen | 0.3 to 1.3 s | |
| The first return: half; 90%; the last of the nodes had joined | 5; 17; 19 s | 14; 26; 0; 7; 50% |
| All shards were home | 20 s, in four waves about 4.5 s apart | |

**Through the first cut and its return, no home was full for long, and none fell again.** After the cut no event loop went without rest for over 1.5 s, where two had for 7 and 11 s. After its return the longest spell of a node was 2.1 s, where it was 20.
Fifteen members shared the lost homes' 115 shards.

The mix took 7.5 cores with the store on 0.8.1, 10.3 just after the roll, and 8.1 after the raise and the first return. In the second of those, the host took a fifth of the store's cores.

### What stands in the way

1. **The roll from 0.8.1 is placed by 0.8.1,** since the steward is the oldest member. 512 of its failures came within 10 s of the step that restarted the steward and three more homes. Another node of 0.8.1 took the role, and one stand-in was full for 9 s.
   The other 22 came when the host stalled one node of 0.8.1 for 8 s. A roll between two later releases has not been run.
2. **A cut still fails writes for 5 to 7 s,** although the streams have writers within 2 s and no loop stays full. In the first, half of the failures were new columns that the catalog did not take in time. They ended about when the zone was evicted.
   What they waited for was not found, since this build logs no slow calls. In the second, a stand-in was sidelined for 8 s, and two others were full for 2 s at a time.
3. **A returning node takes requests before it knows that it was evicted.** Thirteen of the fifty needed 14 to 18 s to find out, and failed what they were sent meanwhile. That they waited on connections from before the cut is a guess.
