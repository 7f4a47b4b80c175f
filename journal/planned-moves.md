# Making a planned move invisible

**Problem.** On 8 cores the mix missed its latency gates in every rolling restart, and the worst seconds were those of a
restart. We had eight suspects and no evidence, since a second is too coarse: a drain's steps all fall within one.

## Finding it

The load tool now lists every request that is over its gate, with its due time, node and database (`slow` in
`--seconds`). Set beside the nodes' logs, one drain of 0.2.0 on 8 idle cores looked like this:

| Time, s | Event | Slow writes | Slow queries |
|---|---|---|---|
| 16.43 | SIGTERM; 65 flushes begin | | |
| 16.40–16.70 | | 135, to over 30 databases on every node | 65 |
| 16.76 | The shards are reassigned | 0 | 0 |
| 16.8–19.4 | The lenders read through cold caches | 0 | 0 |
| 19.51 | The node starts; 65 small flushes on five lenders | 14 | 11 |
| 19.67 | The shards go home | 0 | 1 |

So the move itself was innocent. The slow requests came *before* any shard had moved, and most were for shards that
never did.

| Suspect | Verdict |
|---|---|
| The flush burst | **Guilty.** It takes every core, and sends 30 to 45 MB to the store at once |
| The store's request thread | **Guilty, and the reason that everybody suffers.** Every acknowledgement and query reads the catalog's tail from one thread. Its `schedstat` showed it running 27% of the time and waiting for a core for 25 to 35% in calm seconds, and the two added up to 100% in each blip, those without a restart too |
| Claim and replay | 30 to 80 ms, for a sixth of the requests, and up to 200 when 65 came at once on a starting node |
| Receivers' back-off | Innocent: news of the move ends it |
| Cold schemas and segments | 2,000 loads and 10 to 20 MB a second for a few seconds, with p99 of queries up from 12 to about 20 ms |
| The 40 ms linger | Leaves a calm p99 of 53 ms, so half the budget is free |
| The load tool | Sent requests 5.8 ms late at p99, against a miss of 30 to 80 |
| Needless moves | A restarted node's meters began at zero, so it looked light and drew the hottest shards. One roll made 12 such moves and 2 splits |

## Options

| Option | Verdict |
|---|---|
| No flush: replay as after a crash | Five nodes each read a minute of WAL, 130 MB, while queries wait |
| A lower priority for flushes | Spares the cores, but not the store's thread, and means nothing between containers |
| One flush at a time | On S3 two puts take 110 ms, so 65 shards take 7 s. And 65 claims still come at once |
| Begin the flushes in turn, then move everything | Every new owner then reads all the WAL since the first flush. Kept for a steward of another release |
| Send the memtable to the new owner | A new wire format, so useless in the upgrade that brings it |
| **Waves: for each pair of nodes, begin the flushes in turn, then move those** | Chosen. It needs no new message, and each WAL object is replayed by one node |

A shard used to get three thin segments from each restart: at the drain, at the homecoming, and 10 s after each takeover. A
busy shard now skips the last.

## With cores to spare

The full mix on an idle machine with 32 cores, through twelve restarts in four minutes. The upgrade goes from 0.2.0 to `b190e87` and back
(three runs), so half of its drains are 0.2.0's. The other column restarts `0134a6b` into itself (one run).

| In the seconds of a restart | Upgrade and rollback | Waves throughout |
|---|---|---|
| Acknowledgement p99 / slowest, ms | 53–57 / 266–410 | 49 / 169 |
| Latest reading p99 / slowest, ms | 14–18 / 109–262 | 10 / 81 |
| Drain and return, with 3 s of grace | 3.1–3.2 s | 3.7–4.0 s |

Every latency gate is met either way, which suggests that the misses on 8 cores came from a shortage of cores or of disk.

**The rollback missed the gate on the backlog's growth** in two of those runs, and met it in a fourth at `60f6842`. The last third of such a run is mostly on 0.2.0, where
a shard that has changed owner starts no merge until its next flush, up to a minute later. With a restart every 18 s, 40 to 170 MB were
due for about half of the time, against a median of nothing before. It did not pile up: every run ended at zero. In 0.3.0 a shard that has come
home merges within 2 s. Merging before a hand-over to an older node was rejected: it would lengthen the drain, and most of the moves in
question are between two nodes of 0.2.0.

**What is left is outside the restarts.** Two of six rolling restarts missed the p99 of writes with new schema, at 113 and 126 ms against 55 to 57.
The host held back the machine's cores in one. In the other, writes took up to 403 ms between restarts and 85 ms within them, and queries were
untouched. So three later runs had a second program beside them, syncing 4 kB twenty times a second. Its slowest sync of a second was 1 to 2 ms
at the median, and 45 to 521 ms in the second of each run with the most slow requests. All three replicas share that disk. Whether the stalls come
from the store's own bursts or from the host is not known: the worst came with 351 MB written in the second, others with the usual 70.

## A move that leaves no write in doubt

Below the level of streams, a put that a move overtakes is looked for afterwards, by its slot or else by its values. When other writes had replaced
those values, nothing could tell, and a planned move gave a 504. The simulation excused it.

| Option | Verdict |
|---|---|
| Batch IDs in the owner's WAL | A new format, so useless in the one upgrade that needs it |
| The owner holds batches back until the move, and then forwards them | The receiver can already send them again, and forwarding is a new message |
| **The owner refuses them, and answers the steward's request to flush only when its last put has settled** | Chosen. The steward of 0.3.0 sends that request too, and old receivers know the refusal |

The refusals end after 2 s, since the move may be given up, and a steward that is unable to commit asks over and over. At first they could not begin again for
as long. One upgrade in 3,000 seeds then had a real move just after an abandoned one, and a 504. Now further pauses are short, with a gap between them.

The search remains for old owners and for unplanned moves. Its "left out" could be overturned: a slot that lands late is passed by one heir and
replayed by the next. Repeating the search before each resend would need every earlier copy to be carried along. Instead such rows may go only to the
tenure that left them out, and the write gets 504 if that has ended. It takes a late slot and two moves within one write.
