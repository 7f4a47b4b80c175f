# One coordinator commits for everybody

A serial log on S3 takes about 18 entries a second, and 150 nodes want to add thousands of columns in that time. All three
ways of sharing it were built on the same records, draft and store. The two that lost are in
`experiments/commit-strategies`, whose program prints the tables below.

| Strategy | How it commits |
|---|---|
| Plain retry | One request an entry. A loser catches up and tries again at once |
| Node batching | All of a node's requests in one entry. A loser backs off exponentially, up to 2 s |
| Coordinator | Every node's requests in one entry |

Each writer has 8 clients that add one column after another, for 6 s, on three real store processes. The writers share
one process, so the coordinator's messages cross no socket. One run each, on a 32-core machine with a load average of 50
to 75, so the bundled-store rates are low for all three. A p99 of 6,000 ms is a client that was never served; a starved
writer is one none of whose clients was.

## S3-like latency: columns a second (p99 in ms; puts an entry; writers starved)

| Writers | Plain retry | Node batching | Coordinator |
|---|---|---|---|
| 1 | 18 (513; 1.0; 0) | 137 (112; 1.0; 0) | 70 (234; 1.0; 0) |
| 3 | 18 (3,424; 2.0; 0) | 133 (2,984; 1.2; 0) | 205 (221; 1.0; 0) |
| 10 | 20 (6,001; 4.9; 0) | 137 (6,000; 1.9; 3) | 685 (172; 1.0; 0) |
| 30 | 22 (6,001; 11.6; 1) | 143 (6,000; 3.4; 15) | 1,866 (247; 1.0; 0) |
| 75 | 24 (6,001; 25.0; 13) | 158 (6,000; 6.0; 46) | 4,692 (221; 1.0; 0) |
| 150 | 22 (6,000; 46.4; 64) | 157 (6,005; 10.6; 102) | 8,167 (275; 1.0; 0) |

## Bundled store

| Writers | Plain retry | Node batching | Coordinator |
|---|---|---|---|
| 1 | 254 (68; 1.0; 0) | 1,676 (13; 1.0; 0) | 356 (37; 1.0; 0) |
| 3 | 187 (1,865; 2.0; 0) | 1,452 (18; 1.0; 2) | 1,032 (34; 1.0; 0) |
| 10 | 138 (4,012; 4.9; 0) | 1,256 (1,391; 1.1; 4) | 3,339 (41; 1.0; 0) |
| 30 | 79 (5,996; 11.5; 2) | 1,065 (5,999; 1.4; 19) | 8,830 (67; 1.0; 0) |
| 75 | 51 (6,002; 17.8; 16) | 636 (6,001; 2.4; 52) | 13,583 (72; 1.0; 0) |
| 150 | 33 (6,002; 27.3; 94) | 343 (6,013; 5.0; 116) | 19,288 (149; 1.0; 0) |

## What the curves say

Plain retry is flat at one request for each put, and wastes 45 puts an entry doing it. Back-off cures the waste and adds
no slots. It also lets the last winner keep the log: node batching's median looks excellent because one node is served
and two thirds of them never are. Only the coordinator's rate grows with the writers, and these closed loops never
saturate it.

The coordinator loses with one writer. On S3 it starts the next entry as soon as the last has landed, before the clients
that it just answered have sent again, so they split into two groups that each wait two puts. On the bundled store its
sustained pace of 40 entries a second is the limit.

## Pacing

At first the coordinator put an entry every 4 ms if it had anything. A storm of 5,000 columns a second on six nodes then
made 192 entries a second, and the cluster used 1.4 cores against 0.3 in calm. An entry costs a replicated put, a check
and a push to every node whatever it holds. Entries now come 25 ms apart after a burst of 64, so that a person creating
tables never waits. The price is up to 25 ms on a write that adds schema: p99 went from 57 ms to between 95 and 128 ms
in the six-node runs, against a target of 150.

## What broke at 50,000 columns a second on 150 processes

| Symptom | Cause | Fix |
|---|---|---|
| 8,000 a second, with 15 s latencies | The benchmark's own set-up: its shards had no living home, so the first node to start kept all 400. The sign was 28 WAL puts a second for 200 writes | The history gives each shard a home |
| Found by reading, while looking for the above | A batch waiting for a cold table was overtaken by its sender's next, and so sent back as stale | A batch takes its place in the queue before its tables are loaded |
| With S3-like latency, drafting went from 0.4 to 20 ms an entry, and p99 to 16 s | The catalog had outgrown the coordinator's cache. Tables loaded for a batch were evicted before it was drafted, and everybody's entry waited while they were read again | Waiting batches pin their tables. `a_coordinator_with_a_small_cache_never_holds_an_entry_up_to_load` failed before and passes now |
| At 5,000 a second for minutes, page faults and copying led the profile | A write that added a column copied its table's whole layout on the receiver: 10 MB once the busiest table had 250,000 columns | Past 4,096 columns a layout holds only those that this node's lines have named |
| Memory grew by the size of the block cache on every node | Blocks of runs that a newer checkpoint had replaced stayed cached | They are dropped when the root moves |

## Batches in flight

A node had four batches in flight. With S3-like latency they all come back with an entry, just after the next has been drafted, so
a write that waited for a slot missed two entries. It now has twelve. That gained less than it first seemed to: the p99 of 1.7 s that
led to it came from other work on the machine. One run each, of 20 s at 50,000 columns a second on 150 processes:

| In flight | Load average | p50 / p99, ms | Batches sent again |
|---|---|---|---|
| 4 | 130 | 537 / 1,655 | 198 |
| 4 | 25 | 383 / 705 | 11 |
| 12 | 18 | 354 / 700 | 0 |

The p99 there is the WAL's budget of puts, not the log: plain writes in calm have 660 ms.

## What still misses

On an idle machine a storm quadruples the p99 of plain writes on the bundled store, from 11 to 44 ms, against a target of 1.25 times.
A busy machine had hidden that by raising the calm figure to 35 or 48 ms. Two controls put the cause outside the catalog:

| 5,000 columns a second on 150 processes | Plain writes' p99 in calm, ms | In the storm |
|---|---|---|
| 200 plain writes a second | 11 | 44 |
| 550, as many requests as the storm's run has in all | 43 | 44 |
| 200, and no WAL linger | 17 | 13 |

Any traffic that makes one write in a hundred meet another's put moves the p99 to the linger, 40 ms. The linger stays, since it is what lets
writes share a put ([wal-policy.md](wal-policy.md)).

The coordinator gives way between 50,000 and 100,000 columns a second with S3-like latency. At the higher rate it used 1.1 cores, drafting
took 31 ms an entry instead of 5, and p99 was 6.6 s.

## Replay

From memory a node replays 6 to 8 million records a second, since it decodes no table. Building every table as well, which only
`windlass catalog verify` does, is bound by cache misses on a history in which no two neighbouring records share a table.
One run each of `windlass-storm replay` on a busy machine, so differences of a fifth are noise.

| Attempt | Million records a second | What the profile showed |
|---|---|---|
| Apply each record as it comes | 1.2 | Misses in the schemas |
| Gather each table's records in a buffer of its own | 1.1 to 1.5 | The same misses, in the 80,000 buffers |
| Deal records into 512 piles, and sort each pile | 1.4 to 1.7 | Every record parsed four times, once by the benchmark's own count |
| 128 piles; apply and list in one pass; count outside the timing | 1.7 to 1.8 | The parser waiting for each record's first byte |
| Copy a table's records together before parsing them | 2.4 | The copies' misses overlap |

Replaying ten times the columns with S3-like latency hung for 20 s and failed, with no CPU in use. The stream of entries had ended
but was still in scope, and its reads past the tail, never polled again, held all of the bucket's connections to that store process.
The stream now drops them when it ends.
