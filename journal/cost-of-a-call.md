# What the traffic between processes costs

The utility's racks send 15,000 one-row writes a second, and five in six go to another node. A review proposed one call for each stream and beat, with one reply, and
expected 0.7 to 1.2 of the burst's 12.5 cores from it. This is what the traffic costs, and what was built instead. No message is new.

## Where the time went

Builds had no profile, and stores were in memory. *Racks* is `--utility --fleets batteries,phasors --scale 0.5 --nodes 3`, where each node is as busy as one of six in the burst.

| % of the samples of nodes and store | Racks | Brightwater on 6 | On 150 |
|---|---|---|---|
| Reads of the catalog's tail, at both ends, without the nodes' wake-ups | 7.1 | 8.9 | 7.8 |
| The store's other threads | 10.3 | 16.1 | 12.8 |
| A call at its sender, without packing its rows | 3.1 | 1.9 | 2.1 |
| A call at the writer, without its task's polls | 3.7 | 3.2 | Not told from the parser |
| Spares, without opening their files | 1.2 | 1.7 | 2.5 |
| Slots a second; streams | 171; 1 | 208; 1 | 530 to 590; 4 or 5 |

Racks made 6,300 calls a second. `ss -ti` counted 2,700 to 3,000 packets of requests, so those of one beat already shared a system call. But it counted 4,800 of replies, where each of 160 slots could
have had one for each connection. A verdict woke its call's task from another event loop, and tokio runs the tasks that a loop wakes itself before those. So the connection wrote each reply before the next had been made.

## A batch needs no task

| Option | Verdict |
|---|---|
| One call for each stream and beat | Not built. A packet holds two requests, so it could halve a call's cost at the sender, which is 1 to 2%. It needs a level, a task that gathers, and a reply that waits for its slowest batch |
| The connection yields before it writes | Not built. It mends only the packets, and costs a quiet node a system call for each |
| The connection polls the handlers' futures itself | Not built. Each call still has a future that holds every kind of request |
| **Whoever gives the verdict answers the call** | Kept |

A handler is offered each request on the connection's own task, with a `Caller`. A stream's writer takes the first copy of a batch of up to 64 KiB, and keeps the caller with it. All the batches of a slot get
the same bytes. A fetch that has nothing to wait for is answered at once. Copies, texts and large batches get a task as before, and share the ledger with the others. The simulation takes the same way.

Old and new ran at once, on the same 14 cores and with one seed.

| Racks | Before | After |
|---|---|---|
| Packets of replies a second, in two earlier pairs | 4,870; 4,780 | 1,470; 1,540 |
| % of the samples in handling calls, in those | 4.9; 4.5 | 2.9; 2.7 |
| Cores of nodes and store | 3.97; 3.86; 3.86 | 3.92; 3.83; 3.80 |

So it gains 1 to 2%. With the gathered call that would be a third of what the review expected. Cores were short in those three runs, and a write's p99 was 86 to 132 ms before and 89 to 240 after. In one pair on 16 cores it was 33 and 37.

## Fewer slots

By the code, a slot wakes a dozen threads whatever its size. On 150 nodes it held two batches.

| Change | Slots a second on 6 nodes; on 150 | A write's median there, ms |
|---|---|---|
| Puts are the linger apart | 208; 583 | 5.1; 5.4 |
| Where batches come less than the linger apart, the first waits that long | 190; 467 | 5.3; 6.3 |
| And the linger grows with the root of the streams from the second on, to twice as long | 189; 314 | See below |

The first leaves the longest wait as it was, and gained about 1% in one pair of each. The second is a trade: 2 to 3 ms of each write, in clusters of 2 to 15 streams. A client that waits for each answer
beside other traffic is slowed by as much. With 16 streams or more the linger is what it was. The whole burst, with its 8 streams, was not run.

A spare used to wake its thread and the writer twice each, and to open two files. The writer now waits only for the note of the win, which follows the spare, and the files stay open. That was not timed by itself.

These are all the changes on this page, with the credit for each home and the tail's reads on the first loop. Each pair ran at once on the same 16 cores, the one on 6 nodes while builds used the others.

| | Before | After |
|---|---|---|
| On 150 nodes: cores | 3.83; 3.10; 2.87 | 3.54; 3.12; 2.72 |
| Of those, the store's | 0.66; 0.55; 0.48 | 0.52; 0.45; 0.40 |
| Slots a second (streams, which differ from run to run) | 532 (3); 538 (4); 607 (3) | 290 (4); 314 (5); 326 (5) |
| A write's median; p99, ms | 6.8, 5.2, 4.6; 29, 25, 21 | 9.5, 7.9, 6.9; 29, 34, 24 |
| On 6 nodes: cores | 2.28; 2.52; 2.31 | 2.28; 2.50; 2.28 |
| A write's p99, ms | 15.7; 14.3; 12.5 | 15.0; 14.7; 11.4 |

## The writer keeps to the first loop

That loop has the channels to the store. On another, each step there and back waits for two beats. In three pairs under racks, a write's median was 17.7, 17.7 and 15.6 ms with this, and 19.3, 19.6 and 17.4 without. The cores were the same to 1%.

## Wrong guesses

- Sends were taken to be the calls' cost. Their share did not fall with two thirds of the replies' packets gone. Most of it is the answers to clients, and the waking of an idle core.
- Summing the threads' times over 7 s showed differences of 16% between like builds. Threads that end take their time with them. The load tool's own figure agreed to 1%.
- Pairs on separate cores differed by a tenth, load tools included. Pairs that share their cores did not.

## What stands in the way

No function on this path has 1% of the samples. A read of the tail is four messages and about 0.3 ms of CPU, half of it in waking threads, and each short query needs one. Only a lease could spare it.
Under a crowd, queries could share reads that are 4 ms apart. By the counts that is worth 1% of the burst, for 1 to 2 ms of each query, so it was not built.
