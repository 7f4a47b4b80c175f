# The seeded simulation

[docs/simulation.md](../docs/simulation.md) says what it does. This is why, and what it found.

## Our own world, not turmoil

turmoil simulates sockets, so the S3 client, HTTP and TLS would run in every seed, and a fault could only be aimed at
bytes. The product already takes a `Host`, a `Backend` and a `Network`. Simulating those three took about 850 lines, and
lets a fault be aimed at "this node's next manifest put, after it lands". A seed costs about 45 ms of one core for 22
simulated seconds. turmoil was not tried.

Replay was exact at the first attempt, because no crate under `Node` uses threads, the system clock or randomly seeded
maps. A digest of every request's bytes and time checks it.

Each request to the store or a peer is a task of the world, not of its sender. That one choice gives puts that land
after their sender has timed out, died or been evicted, and most of the bugs below need it.

## Making it sharp

The first version drew faults independently. Removing rules showed how blunt that is: without "the same epoch" no seed
of 2,000 failed. That race needs a held put, two moves and a receiver that has not heard, all at once. So one fault now
stages just that kind of thing at random: hold a request, deafen some nodes, move every shard, perhaps move it back,
release, perhaps crash everything. It found the two deepest bugs below. Some races are still too narrow for 2,000
seeds, which is why each rule also has a script.

The checker is stricter than the promises' wording in two ways, and both earned their keep. What a query has once shown
counts as acknowledged. And a line must be shown whole even if its write got no answer.

## Bugs found

| Found | Bug | Fix |
|---|---|---|
| 1 in 30,000 seeds | **A line torn by a write into an ended tenure.** A loses a shard and has not heard. B acknowledges `b=1`. A later write `a=2,b=2` goes through A, lands in its WAL and gets no answer. B has not flushed, so the next takeover reads A's WAL again, finds the write and ranks it below B's. The row shows `a=2,b=1` for good. The starting design had this flaw: its model allowed anything of an unanswered write | A claim records where each earlier tenure's WAL ends, and replay stops there. This changed the manifest's format, minutes before it was frozen |
| 1 in tens of thousands | **A line torn by a field's drop.** After the drop was acknowledged, a line went through an owner that had not heard, and was logged under the old column ID before a crash. Replay showed it without that field | Replay cannot tell such a batch from one acknowledged before the drop. So the drop, or a rename, is acknowledged only after every owner of the table has caught up with it |
| 1 in 1,500 upgrades | **All writes stalled for up to 17 s.** A node that had spent its budget of puts on a slow store saw one fast put and concluded that puts were free. Its debt was then no longer offset by the allowed burst, and it waited out all of it | No price, no debt |
| 1 in 2,000 | **A dead process evicted its own successor, which exited.** Its join was still on its way when the restarted node joined under the same name | A join names the incarnation that it replaces |
| 1 in 2,500 single failures | **A healthy node was evicted** as unable to reach the store. A cancelled request counted as unanswered, and its watcher judged a half-second-old report two seconds later, after waiting for a partitioned node | See [failure-detection.md](failure-detection.md) |
| 1 in 200 | **WAL objects leaked.** A put that had been reported failed landed after its slot was deleted | Each node lists its own WAL now and then |

The random scenarios missed one that reading found: a run of drops starved every write to the database
([receiver.md](receiver.md)). They demand success only where there are no drops.

One failure was the checker's. It read a stored object's level from its first bytes, but a segment's header is at its
end, and one segment in thousands began with a byte that looked like a magic. So the check had been blind to segments
all along. It now finds headers anywhere, by the cluster's ID, and a test plants one.
