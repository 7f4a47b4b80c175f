# Referring requests to the writer

With streams, the mix took 2.1 cores on 6 nodes and 9.2 on 150 one-core machines. This is what the other seven were spent on, and what
took some of them away. Figures are from those machines, one run each, and count the nodes' processes only unless they say otherwise.

## How we knew

Counters first. Each second the nodes of 0.4.0 answered 1,700 requests, and made 7,200 calls to each other and 3,400 to the store for them.

| Calls a second | 0.4.0 | With referrals, and the other changes of that hour |
|---|---|---|
| To a stream's writer, of which fetches | 2,885; 1,254 | 1,551; 120 |
| Scans | 1,148 | 664 |
| Referred queries | | 496 |
| Catalog entries, pushed or fetched | 1,368 | 1,134 |
| Checkpoint blocks | 927 | 710 |
| Tail reads through a relay | 472 | 50 |
| Probes | 412 | 460 |
| Cores | 6.9 | 5.5 |

The profile was flat, with sending at a quarter and TLS handshakes at 6%. Dividing the cores by the wake-ups gave 330 µs each, whatever the
wake-up was for. A node that is asked 11 times a second starts every request with cold caches. So the unit of cost is the message, and a query cost
14 of them: a tail read, a fetch of catalog news, and for each of 2.3 shards a scan and the owner's fetch.

The floor on these machines is then two wake-ups at the receiver for each request, 1.1 cores, before any work is done. A quarter of 0.3.0 is 2.7 with the store.

## The options

| Design | Messages for a write; a query | Verdict |
|---|---|---|
| Every node parses and plans, as in 0.4.0 | 3 and the schema's blocks; 14 | Each node meets each table once in minutes, and holds a connection to every owner |
| Hand the query to the shard's owner | 3; 5 | Not built. Connections still grow with the cluster, and writes gain nothing |
| One node writes, owns, parses and plans for a database, and the rest are gateways | 3; 4 | Not built. It would leave the caches of 138 machines in 150 unused, which a benchmark of minutes would not show and a customer would |
| **Refer to the stream's writer, and leave the owners spread** | 3; about 7 | Kept. A write goes there anyway, and the writer reads the tail anyway |

A write that another node has parsed must still take effect once when that node fails. So the text travels under the receiver's batch ID, and the writer
saves every line or none. "Found in the old slots" then means 204, with no list of refused lines to recover. A body with a bad line comes back and
is parsed twice. Returning the refusals with the verdict would have been cheaper for such senders, but they would be lost with the writer.

## How much text a writer should take

Rows are 2.5 bytes a point and text about ten, so referring everything moves the limit to the writer's link.

| MiB a second for a writer; largest body, KiB | Cores | Schema loads a second | Write p99, median of the seconds | Failed attempts after the first 10 s |
|---|---|---|---|---|
| 2; 64 | 5.45 | 5,570 | 59 to 85 ms | 0 |
| 4; 256, on a build that woke more often when idle | 5.55 | 4,260 | 58 to 74 ms | 0 |
| 8; 512 | not taken | | 0.1 to 11 s | 3,400: one stream was sealed four times in 11 s |

**The guess that all parsing belongs at the writer was wrong.** Large bodies repay their schema loads, which also end once a node has met every table. The limits are now 2 MiB a second for each
core, and 128 KiB. Nearly all requests are referred, and about a quarter of the points.

## The storm

On 60 processes of one machine, referrals alone took the raced storm's p99 from 129 to 60 ms, and its cores from over 5 to 3.1. The racers now meet at one writer.

On 150 machines the first run still had a p99 of 3.5 s and 857 failed attempts. Two causes were mended together, which gave 0.8 s and none.

- The hottest database had been divided among streams, so its writes were not referred. A receiver now looks up the tables of such a body in the directory.
- Each verdict carried every entry that its asker lacked, and an asker has up to 12 batches in flight. While a new cluster was given 110,000 columns a second,
  the nine newest members, which take that role in turn, were evicted one after another. A verdict now carries one entry at most to a writer, and 4 KiB to anybody else. After that the load took 24 s where it took 42.

A process that shows 22% of such a machine has filled it, since the rest goes to the network. The coordinator was there at 900 batches and 850 pushes a second, so
a writer now gets an entry with its verdict in place of a push. The writer of the hottest table is there too, at about 1,500 requests a second, and only a split across streams would relieve it.

At 175,000 columns a second the relays still stalled, since each handed every entry to ten members, some of them several times over. The first thought was
that their links were too thin and that the coordinator should slow down. But 0.3.0 took the same load in 12 s, by pushing everything down a tree. So large entries go down the tree again.

One more design was written and dropped before it reached the fleet: the coordinator pushes nothing while one entry answers eight batches or more, and a relay that is asked
for an entry it lacks reads the store at once. A relay cannot tell a skipped push from one in flight, so a calm cluster read the store too, which
`entries_of_new_columns_are_pushed_to_the_relays_alone_and_reach_all` forbids. It needs the verdicts to say that pushes have stopped.

## A writer that drowned, and its successors

A rehearsal of the upgrade from 0.3.0 found the cost of all this. That release had split the hottest database into many shards, and every query of it now went to one writer, which
made 270 scans a second on top of its batches. It was sealed for its silence. Its successor got the same load with cold caches, and so on every 4 s for over a minute.
A referral is only ever an economy, so it now yields first: none goes to a stream that was just sealed, to a writer that is behind, or for a table of more than two shards.

## Idle nodes

By their periods, an idle node woke about 40 times a second for a dozen timers that each did next to nothing. Routine checks now wake together, four times a second, and
connections are kept alive every 70 s where it was 12. Together that took a quiet node from 7 to 5 thousandths of a core, or 0.3 cores on the fleet.
