# A tail read in one round trip

## The problem

Every acknowledgement and every query waits for two linearizable gets in the catalog's group: the entry that does not exist
yet, and the start of the last one that does ([tail-reads.md](tail-reads.md)). The pair took 0.5 to 0.9 ms on an idle loopback
cluster, when a whole query has a target of 0.45 ms. On 150 machines the process that leads the catalog saturated at 13,000
gets a second.

| Step of the pair, as S3 requests | Cost |
|---|---|
| Build, sign and send two requests; each is handed to its connection's task | 2 sends, 4 task hops, 10 HMACs |
| The leader wakes, parses and checks both | 2 receives, 10 HMACs |
| The first get starts a round; the second arrives too late to share it | **2 round trips** to a follower, one after the other |
| 26 bytes of body: a blocking thread opens the file, and reads checksums and a block | 2 thread wake-ups |
| Two responses, one of them an XML error that is turned into text to be classified | 2 sends, 4 task hops |

That is three round trips in a row. Even back to back, when nothing has time to fall asleep, it took 0.5 ms.

## Options

Only the last was built. The others were dropped on paper.

| Option | Round trips | Verdict |
|---|---|---|
| A lease on the leader | 1 | Depends on clocks |
| Trim the S3 path: cached signing keys, no XML, a body cache | 2 or 3 | With 150 clients the pair costs 370 µs of CPU, spread over four libraries |
| Followers serve gets, each asking the leader for its position | 2 | Spreads the load three ways and saves no time |
| The client asks any two replicas, and believes one that has applied all that either has logged | 1 | See below |
| **The client asks the leader and one follower at once** | 1 | Chosen |

The leader's round only ever proved one thing: after the get began, a second replica had not voted for anyone newer. Nothing
says that the leader must be the one to ask. The client sends the gets to the leader and an empty question to a follower, and
compares the two ballots itself. The argument is the old one, and no clock enters it.

**Any two replicas** was the first plan, because it spreads reads and goes on without a leader. It has a trap. A leader's two
followers can commit an entry before the leader's own disk has it, and the leader applies only after its own sync. A follower may
then serve the new value while the leader, asked later over S3, still serves the old one. A new leader could hold back its commit
index, but a 0.2.0 leader does not, so followers would have had to know their leader's version. It would also have undone the
saving of not telling followers of each commit. For all that, each process would answer two reads in three instead of all of them.

## What was built

- A standing connection to each of the three replicas, opened as an HTTP upgrade, so that it shares the port and the TLS settings.
  The client proves its key once, against a challenge.
- One task for all three. Gets that are made in one poll travel in one frame, so the pair needs no API of its own.
- It has no errors. A large body, a bad range, an older store or an unreachable leader hands the get back to S3.
- Short reads come from the log in memory, or from the last eight that were read from disk.
- A late round is put to all replicas every 15 ms. A stopped witness then costs 15 to 30 ms once, and a new leader is found as soon as
  it exists. It is *not* repeated over S3: a leader that is late because it is busy must not get dearer requests on top.

A process that was replaced must not count as a witness. Between processes the generation in each frame sees to that. Here each reply
has a digest of the generations that its sender knows, and the two must agree.

`cargo bench -p windlass-store -- reads`, 8 cores of a busy virtual machine, three rounds each:

| The pair of gets | As S3 requests | As lookups |
|---|---|---|
| One client back to back, p50 | 0.48–0.53 ms | 0.10–0.11 ms |
| One client every 3 ms, p50 | 0.87–0.90 ms | 0.31–0.36 ms |
| 150 clients, pairs a second | 10,300–11,200 | 59,000–67,000 |
| CPU a pair at that rate, store + client | 133 + 238 µs | 31 + 51 µs |

With pauses, two thirds of the time is the machine waking idle cores, twice in a row. Only polling would remove that.

**A thread of its own.** The first version answered on the thread that serves puts. Under the full mix that thread was where every
latency blip came from: it copies, sums and sends each 2 MiB part of a segment in one go. A channel now moves to a second runtime after its
handshake. Its socket has to be registered again there, or the first thread would still be the one that notices it is readable.

**Can the tests fail?** With the witness ignored, `a_leader_that_was_replaced_behind_its_back_is_not_believed` fails, and so does the history
check that uses only lookups. The older history check would not have been enough: most of its clients are tied to one process, and so never
get a second channel. Both history checks also pass while processes restart at random into 0.1.0 or 0.2.0 (24 faults each).

## Why this did not raise the store's level

A level is for a form that one process may meet from another without having asked for it: a file after a rollback, or a message
from a peer. A lookup channel is neither. Nothing on disk or between store processes changed. The client asks for the channel by
name on each connection, and only after a response has offered it; 0.1.0 and 0.2.0 refuse, and are read over S3. A later form takes a
later name. A raise would have cost the rollback for good, and the fast path during the whole soak, to protect nothing.

The next change of a file or a peer message does need it, and the released binaries already hold their half:

| In 0.1.0 and later | What the release that brings level 2 adds |
|---|---|
| Each greeting carries the binary's level, shown as `process_level` | When all slots have reported 2 for the soak time, set `level` in the roster |
| Rosters merge to the higher level, and are stored before they are acted on | Nothing |
| A binary that learns of a higher level, or finds it in its roster or a checkpoint, stops and names both levels | Write the new form only once its own stored roster has the level |

The first cell on the right is not built, because with one level nothing could run it. The refusal is tested on a real process by
`a_store_whose_level_was_raised_keeps_this_binary_out`; the spreading of a raised roster has no test.
