# The utility mix on separate machines

## The question

One 32-core machine holds the whole mix for under a minute, has no delay between its processes, and shares its cores with the load tool. So it cannot say:

1. Whether the new admission and placement carry the mix when a write takes several round trips of 1 to 7 ms. That is where 0.8.1's window stayed at its floor, from 20 million points a second on.
2. Whether they still do after some minutes, with routine flushes and merges.
3. What a true `upgrade roll` and a zone that is cut off cost under it.

| Machines | Why no fewer |
|---|---|
| 6 nodes of 8 cores, in three zones | Two zones must carry the mix, and 0.8.1 was tried on these |
| 9 store processes of 4 cores | The feed keeps five minutes of rows, three times, at 10 bytes a point: 280 GB, on disks of 32 GiB |
| 3 machines of 8 cores for the load | The tool takes up to 12 cores |

## The first try

One run of 175 s, with the first versions of the window, the planner and the flush on several threads (`e8b22e3e` and one fix). The whole mix began as a step from idle. Nodes had `--memory 24GiB --undo-window 0s`.
The machines were virtual (AMD EPYC), and their network goes through tunnels. `tools/load/machines` has the scripts.

**It was not carried, and it did not recover.** The run was stopped before its audit, the roll and the zone. The tool called no answer wrong, but it abandoned requests from second 120 on, and counts those as wrong.

| Seconds | Million points saved a second | Failed attempts | Cores of nodes; store | What was seen |
|---|---|---|---|---|
| 0 to 20 | 14.5 | 150,000 | 15.3; 3.0 | The host took 3 to 4.5 of 8 cores from three nodes. One other node was full |
| 20 to 50 | 31.3, and 39 at best | 196,000 | 19.6; 3.4 | Homes were added, and about 200 shards moved. Unflushed rows rose to 8 GiB |
| 140 to 170 | 26.0 | 176,000 | 18.7; 4.4 | One node was the home of 11 million points a second |

0.8.1 saved 11.1 million in the same step on like machines, on another day. Its windows stayed at 2 MiB. These were 6 to 23 MiB at the end, so that floor is gone.

### Why it stayed down

- **One home's link was full,** at about 200 MB a second each way. Its slots took 200 ms, and the others' 23 to 55. It used 5 of its 8 cores, so the planner, which measures cores, saw no reason to relieve it.
- **That one home made all six nodes refuse.** A node has one window for all homes, and writes for the slow one filled it.
- **The load machines were at their limit too.** Each must send 188 MB a second, and none sent more than 195. So no backlog could have been worked off. That was a mistake in the sizing: use six.

It was also a mistake to borrow the machines before one machine had carried the mix. The same build failed there, a few minutes later.

### Next

1. Slow slots at one home beside fast ones count as a full owner.
2. A window for each home.
3. Then ask again, with six machines for the load.

## The second try

### Its question

One machine now shows [a slow home](a-window-for-each-home.md) being relieved, behind a link that was narrowed for the purpose. It cannot run the whole mix for more than half a minute, nor with a zone's worth of cores to spare. So:

1. Is the whole mix carried for minutes, when links of about 200 MB a second are the scarcest thing? Where does a write's time go?
2. What do a true `upgrade roll`, a zone that is cut off and the catch-up cost under it? Are all answers right afterwards?

| Machines | Why no fewer |
|---|---|
| 6 nodes of 8 cores, in three zones | With a zone gone, each of four takes 140 MB a second from clients, and 30 from its peers |
| 9 store processes of 4 cores | The past keeps five minutes of rows, three times, on disks of 32 GiB |
| 6 machines of 4 cores for the load | Each sends 94 MB a second, which leaves as much again to catch up with |

The whole catch-up is 1.7 GB a second, and these links carry 1.2. It is therefore run at the largest share that fits them.

### The answer

**No.** The writes are now carried in calm, and the cluster recovers by itself. The meters' queries are not, and neither are a whole roll, a lost zone or the catch-up. No answer was wrong.

The machines were virtual (AMD EPYC), and their network goes through tunnels. The host took up to 3.8 of a node's 8 cores, for minutes. Load machines had 6 cores in A, and then 5. It all took 52 core-hours.
Each row is one run, which began as a step from idle, with `--memory 24GiB --undo-window 0s`, no analysts and a build without a profile.
A had the new admission alone. The others also had [the mended moves](bugs/cluster-moves_feed_moves.md), and early versions of the dense rows and of the several event loops. The meters are 1% of the points, and nearly all of the series.

| Run | Load | Seconds | Million points saved a second | Failed attempts | Write p50; p99, ms | Latest row p50; p99, ms |
|---|---|---|---|---|---|---|
| A | The whole | 50 to 70 | 30.5 | 7,548, of queries | 42; 477 | 31; 26,000 |
| | | 190 to 220 | 3 | 258,000 | | |
| B | The whole | 130 to 200 | 29.0 | 8,356, of queries | 71; 1,042 | 44; 102,000 |
| C | Without the meters: calm | 30 to 90 | 29.2 | **0** | 56; 339 | 24; 3,200 |
| | The first two nodes of `upgrade roll` | 90 to 175 | 29.2 | **0** | 82; 1,330 | 27; 1,900 |
| | The third, and a fourth after the roll was rejected | 180 to 340 | 29 | 561,000 | Up to 7,000; 52,000 | Up to 88,000; 113,000 |
| D | Without the meters: a zone is cut off | 49 to 79 | 25.6 | 136,565, nearly all at the other zones | 1,964; 15,000 | 100; 12,500 |
| E | A third, with the catch-up | 25 to 75 | 27.6 | 72,388 | 1,539; 29,000 | 87; 7,300 |

The step itself cost 260,000 failed attempts in B's first 40 s, 7,180 in C and 65,000 in D. E's writes slowed 5 s before its catch-up, at a split. One of its two loggers was losing over 2 cores to the host.

The audits compared 554, 437 and 241 million points in C, D and E. In C the batteries' part of it timed out, and so went unchecked. A and B were stopped before theirs. What the tool called wrong there were requests that it had abandoned, as far as those were read.

### Where the time goes

This is C's calm minute. The load is offered on a schedule, so what finishes is each request, counted from when it was due.

| | Limit | Counted as | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|
| A write, ms | 10 | Five round trips of 2 ms, the least here: client, home, the catalog's tail, the put, its replicas | 56 | 128 | 339 | 1,094 |
| A latest row, ms | 6 | Three of them: client, tail, owner | 24 | 75 | 3,200 | 9,800 |
| A node's restart in the roll, s | 5 | The grace time of 3 s, and a start | 6.5 | | | 37 |
| Cores of nodes and store | 2.5 | The roofline | 15.9 in all | | | |

| Share of a machine's cores | Computing | Sending: tunnels and kernel | Taken by the host | Idle | Disk busy | Link in; out, MB/s |
|---|---|---|---|---|---|---|
| The mean node | 28% | 18% | 9% | 45% | Under 1% | 105; 59 |
| The slowest node | 22% | 15% | 29% | 35% | 1% | 87; 47 |
| The mean store process | 7% | 14% | 9% | 70% | 14% | 53; 42 |

Of a node's 2.2 cores, 1.8 were on the event loops, 0.2 on large bodies and 0.2 on flushes and merges.

**The machines mostly waited.** A write spent 64 ms at its node: 3 at the door, 34 in its slot, and 27 on the way to its home and in gathering the slot. A slot took 10 ms at a third of the load.
The waits were for round trips through the tunnels, and not for a disk or one of our cores: tasks woke 1 ms late.

**Why the last were last.**

- The slowest node had lost 2.3 cores to the host. Its slots took 47 ms where the best took 22. A body for several homes waits for the slowest.
- The last queries waited for the pieces of a split to replay, in the minute's first 5 s. Since they were sent, 99% took under 163 ms.
- The third restart is explained below.

### What stands in the way

1. **The meters' time buckets are read cold.** Their three shards had 320 segments, and a move leaves the cache behind. Each node made about 500 gets of 12 KB a second for them, and a tenth of all such queries took over 4 s.
   They take all 512 places for queries, so other databases' fail too. The roll's judge rejected B's first node for that noise.
2. **A move under this load takes 10 to 30 s,** and `upgrade roll` does not wait for shards to be home.
3. **All shards of a node share the memory for unflushed rows.** In the meters' minute one owner's filled, and its phasors were refused for 20 s.
4. **Four nodes did not carry the mix,** mostly for their limit of connections.
5. **A node stopped storing segments and reels for two minutes in A,** with idle cores and no failed request to the store. By elimination, reads that nobody polled held its 16 places for such requests.
   Two kinds of read are now driven by tasks of their own. **That is a guess.** Two rounds of packing still timed out together in C, which a backlog may explain.
6. With `--undo-window 0s`, reels were written from the roll's start on, which nearly doubled the store's bytes. The cause was not looked for.

**A wrong turn.** A cut of a heavy piece was put off up to three times for a prompt flush. In D a machine that had lost half its cores was so relieved 40 s late. A full owner no longer waits for that, which was not run again.

### The three failures, from the logs

These fixes had not been built then.

**The third restart.** The machines were 20 to 60% idle, and hardly a slot was read from the store, so neither cores nor replays were the cause.

| Second | What happened |
|---|---|
| 159 | The second node's last shards went to a machine that then had 7 million points a second |
| 162 to 183 | Taking them home waited its whole 20 s for that machine's flush. The flush wrote 4 to 7 MB a second, where others write 30, and unflushed rows rose to 1.1 GB. The wave was then not committed |
| 166 | The roll asked for the third node, though the second still had no busy shard |
| 179 | The third began to drain. From 180 on the host took 40% of the loaded machine, whose slots took 180 to 680 ms. Every node refused from then on |
| 196 | That machine was sidelined as lossy, with one node away and one just back |
| 207 | The third node ended, having been idle since 184. It probably waited out its limits for scans and for leaving |

So one starved machine met a roll that was two steps deep. Slow slots did not relieve it: a member is excused while its shards change, and the steward's one loop was waiting for the flush.

1. The roll takes its next step only once the restarted node has its shards back.
2. Waves of homecoming run beside the surveys, as cuts do, and a wave commits the moves that are still valid.
3. A flush that a move waits for runs at the priority of requests. That it was starved at its low one is likely, and was not shown.
4. A drain gives no shard to a member whose slots are slow, or whose cores the host takes. Nodes do not yet report stolen time.

**The zone.** Failing over was quick: the verdict came after 0.3 s, and both streams were taken over after 1.3. The refusals came after that, and lasted.

- Every node stood at about 13,400 connections, which is its limit with 20,000 files. Past that it closes each after its answer, so each accepted 2,000 to 5,600 a second. In C, below the limit, it was 10 to 400.
- Senders open another connection whenever an answer is late. So the slow seconds before the cut, and the door's queue of up to 5,000 writes, kept them at the limit.
- Tasks woke under 2 ms late, 30% of the cores were idle, and links carried 150 MB a second of at least 230. One home logged 10 million points a second, with slots of 160 to 230 ms. That is just short of counting as full.
- That the reconnecting cost the missing 12% is an inference. The cut also began in a cluster that had not settled.

1. Run it again with more files, which says how much is the limit's.
2. At the limit, close idle connections and keep the busy ones.
3. Shorten the door's queue while connections are short, since each write in it holds one.
4. Count a home as full when it reports queues for seconds, whatever its slots take beside the others'.

**The meters' queries.** They are 1,125 a second, of devices drawn from 30 million, so most ask for one that nobody has asked for.

- A latest row was mostly quick. A time bucket reads the device from each set that reaches into its two hours, and the three shards had 320 segments.
- All six nodes made about 500 small gets a second, though only two or three owned meters. The others were presumably following them, each with a cold cache.
- A cache is filled by what its node writes, by at most 128 MiB of a shard that it is given, and by those gets. A shard had 600 MB, which at 6 MB a second takes minutes. Moves and merges start that anew.
- The slow queries filled each node's 512 places, and the load tool's. So the other databases' queries failed too.

1. Fetch a whole segment once its small gets have cost as much as that would, and warm a new shard up to its fair share of the cache.
2. No database takes more than half of a node's places for queries.
3. Weigh a cold cache in the price of a move, and start no follower for an owner that waits for the store.

[The gets were counted later](cold-lookups.md).

## The third try

### Its question

The fixes above have been built, and each has a test on one machine. One machine cannot hold the whole mix for a minute, so:

1. Is the whole mix carried, with the meters' queries and with default settings? Where does the time go?
2. Does a request fail, or is an answer wrong, in a true `upgrade roll`, with a zone cut off, or in the whole catch-up?

| Machines | Why no fewer |
|---|---|
| 12 nodes of 8 cores, in three zones | The catch-up is 1.7 GB a second, and a link carries about 200 MB. With a zone gone, eight are left where six were half busy |
| 18 store processes of 4 cores | With the default undo window, ten minutes write 390 GB to disks of 32 GiB |
| 12 machines of 4 cores for the load | Each sends 140 MB a second in the catch-up |

### The method

Nodes had `--memory 24GiB` and no other flag, so the undo window was the default. There were no analysts, and the store's own processes were not restarted. Builds were default release builds. Each figure is from one run.

- **The roll** was `upgrade roll --exec`, from this release to itself, since 0.8.1 cannot carry the load. The command named each step's nodes, and an operator restarted them.
- **A ramp** starts the twelve parts of the load 5 s apart. The meters' minute is from second 75 to 135.
- **The machines** were virtual AMD EPYCs whose network goes through tunnels. Their host took up to 5 of a node's 8 cores, for 10 to 90 s at a time.
- **From D on they were picked.** Under a 20 s test load, 24 of 66 machines lost 7 to 32% of their time to the host. Those were left out. The rest still lost up to 4.9 cores at times.

### The runs before the last fix

| Run | Build | Stage | Seconds | Million points a second | Failed attempts | Write p50; p99, ms | Latest row p50; p99, ms |
|---|---|---|---|---|---|---|---|
| A | [Cold lookups](cold-lookups.md) mended, and nothing else | A step from idle | 0 to 30 | 29.1 | 1,019 | 68; 1,266 | 40; 1,149 |
| | | The meters' minute, and calm | 30 to 150 | 30.7 | 1 | 56; 816 | 30; 3,528 |
| | | A zone is cut off | 159 to 184 | 24.8 | 45,869 | 374; 11,946 | 46; 7,701 |
| B | Also the roll's pacing, and the door's connections and memory | A step from idle | 0 to 120 | 28.4 | 556,463 | 6,985; 69,190 | 48; 4,964 |
| C | The same | A ramp, and the meters' minute | 0 to 130 | Up to 32.2 | **0** | 36; 148 | 15; 116 |
| | | The host takes half of a home, and then of its heir | 130 to 190 | 29.4 | 18,231 | 44; 10,319 | 21; 4,727 |
| | | A roll's canary | 190 to 230 | 29.1 | 3,527 | 44; 1,697 | 18; 526 |
| | | Its second step, after which it was rejected | 230 to 270 | 28.8 | 108,362 | 1,094; 17,650 | 36; 12,543 |
| D | The same | The catch-up, with the meters' minute | 75 to 210 | 68.7, and 89 at best | 523,321 live | 526; 23,652 | 46; 15,247 |
| E | Also no shard for a starved member | The end of the ramp | 50 to 75 | 28.7 | 26,836 | 293; 8,086 | 26; 777 |
| | | The meters' minute | 75 to 135 | 32.2 | **0** | 48; 219 | 21; 374 |
| | | Calm | 135 to 180 | 29.2 | **0** | 59; 356 | 20; 91 |
| | | A roll's first four nodes | 180 to 260 | 29.2 | **0** | 48; 189 | 20; 323 |
| | | Two more, after which it was rejected | 260 to 320 | 29.2 | 51,272 | 105; 18,532 | 34; 8,086 |
| | | Four nodes of a second roll, with `--no-judge` | 355 to 461 | 29.1 | 28,266 | 59; 4,288 | 21; 8,490 |
| | | A zone is cut off | 461 to 494 | 29.6 | 9,675, nearly all queries | 75; 6,034 | 42; 8,490 |
| | | It returns | 494 to 540 | 29.2 | **0** | 42; 230 | 18; 82 |

Attempts at a node of the lost zone are not counted. No query during these runs was answered wrongly. The audits compared 1.3 billion points in D and 2.7 billion in E, and found no difference.
But 22 and 7 of their queries ran into the tool's limit of 30 s, which the tool counts as wrong, and those regions went unchecked. The limit is now 120 s. A, B and C were stopped before their audits.

### What they showed

1. **The meters' queries are carried** while their shards stay put. In A's calm, 99% of all time buckets took under 148 ms.
2. **A move of a busy shard made most nodes follow it.** [That is fixed](bugs/cold-slow_lookup_makes_every_node_follow.md), after E.
3. **A home whose machine is starved is relieved too late.** With 4 of its 8 cores taken, a home's slots take 400 to 1,200 ms. In C and E it kept its shards for 20 s or more, beside nodes that logged nothing. Every node then refuses that database.
4. **Slow machines are taken for lossy ones.** In C four were sidelined within 5 s, while two others drained. In D four were at once. Their shards are then replayed elsewhere, under load.
5. **A busy shard is cut too late.** In E a home logged 13 million points a second, which filled its link, for 20 s before its cut. In B a link was full for 40 s. The steward made a cut every 3 to 16 s. Five machines were starved at B's start, so B and A do not show which build is better.
6. **With a zone gone, each group of the store needs both of its other replicas.** In A three of those were starved, and slots took 200 to 1,600 ms. A writer has 8 MiB in flight at most, so such a stream takes 32 MB a second or less. That this was the limit is an inference.
7. **Why a roll writes reels under `--undo-window 0s`.** Its judge takes a cursor of the change feed, to tell a client's correction from a wrong answer. Any cursor keeps rows as reels for the next 196,608 entries of the catalog. This was found by reading the code, and left: ending it by time would put a clock into a rule that has none. With an undo window it costs nothing.

### The run of the release

Its question: with no followers after a move, does a whole roll pass, and does a lost zone fail queries? The machines are as many as above, and picked in the same way.

**A whole roll passed once, and failed 0.2% of the requests. The goal of none is missed in every scene.** No answer was wrong.

G followed F on the same machines, without the nine that had been starved most. It so had 9 nodes and 12 store processes. All seven runs took about 240 core-hours.

| Run | Stage | Seconds | Million points a second | Failed attempts | Write p50; p99, ms | Latest row p50; p99, ms |
|---|---|---|---|---|---|---|
| F | A ramp of 77 s, and the start of the meters' minute | 30 to 135 | 25.1 | 455,845 | 17,650; 69,190 | 51; 3,047 |
| | The rest of that minute, and after | 135 to 205 | 31.6 | 31,926 | 95; 36,693 | 44; 7,334 |
| | A zone is cut off | 206 to 237 | 28.2 | 14,578, nearly all writes | 61; 3,704 | 27; 1,266 |
| | It returns | 237 to 280 | 30.1 | 17,311 | 68; 15,247 | 34; 5,473 |
| | A roll's canary, which was rejected | 304 to 410 | 29.2 | 214,155 | 105; 18,532 | 61; 49,172 |
| G | A ramp | 0 to 70 | 15.6 | 155,518 | 110; 9,828 | 31; 6,335 |
| | The meters' minute | 70 to 130 | 34.7 | 17,308 | 293; 20,432 | 42; 816 |
| | Calm | 130 to 168 | 29.2 | 275, of queries | 78; 374 | 44; 2,902 |
| | **A whole roll, which passed** | 168 to 385 | 29.2 | 10,547 of 4.6 million | 68; 1,330 | 44; 857 |

G's audit compared 2.7 billion points, and every query of it ended. F was stopped before its own. The catch-up was not run on the release, nor a lost zone on G's machines.

- **F fell behind at 9 million points a second.** Three store processes had lost up to half their cores, and two homes' slots took 300 to 450 ms. Nine nodes logged nothing until second 80.
- **In F's roll** one node lost 4 to 5 cores. It was sidelined three times and given shards again after each, and its slots took 1 to 2 s.
- **Both ramps were worse than C's and E's.** The machines differed, so a regression between those builds and the release is not ruled out.
- **G took 28 cores where E took 15.** From second 150 on, every node answered about 2,000 scans a second as a follower. Probably the meters had been cut into shards small enough to follow, all of which each query asks. Their change of order at second 152 was not committed. That was not looked into further.

### Where the time goes in the release

This is G from second 175 to 207, while the canary was watched. The load is on a schedule, so what finishes is each request, counted from when it was due.

| | Limit | Counted as | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|
| A write, ms | 10 | Five round trips of 2 ms | 75 | 148 | 323 | 4,727 |
| A latest row, ms | 6 | Three of them | 46 | 116 | 323 | 1,396 |
| A time bucket, ms | 6 | The same | 48 | 116 | 433 | 2,388 |
| A node's restart, over the whole roll, s | 5 | The grace time and a start. The figures include the operator's delay | 11.8 | 15.9 | | 16.3 |
| Cores of nodes and store | 2.5 | The roofline | 28.4 in all | | | |

| Share of a machine's cores | Computing | Sending: tunnels and kernel | Taken by the host | Idle | Disk busy | Link in; out, MB/s |
|---|---|---|---|---|---|---|
| The mean node | 34% | 18% | 6% | 42% | 1% | 110; 78 |
| The slowest node | 47% | 13% | 17% | 23% | Under 1% | 73; 75 |
| The mean store process | 8% | 16% | 8% | 69% | 14% | 67; 61 |

**The machines mostly waited.** A write spent 77 ms at its node: 5 at the door, about 50 in its slot, and the rest on the way to its home. Tasks woke 1 ms late.

**Why the last were last.** The slowest node had lost most to the host, and its slots took 104 ms where the best took 26. Two store processes had lost 27 and 37%. In the roll, the steps that failed writes came while one node had lost 1.5 to 3 cores.

**What stands in the way** is items 3 to 6 above: one slow machine holds a database's writes for tens of seconds, while others are idle.
