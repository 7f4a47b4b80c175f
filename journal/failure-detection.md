# Failure detection without a cascade

## The problem

A node that is cut off from its peers still reaches the store, and the store is the only arbiter. So, unlike in a
consensus cluster, nothing stops a minority of one from committing "evict the other 149". Yet the lone survivor
of a real mass failure sees exactly the same thing and must do exactly that. The targets are 1 s after a kill and
3 s after a pause or partition.

## Options

These were weighed by arithmetic; only the last was built.

| Option | Cost at 150 nodes | Why not |
|---|---|---|
| Every node writes a heartbeat to the store each second | 150 puts/s: $1,944 a month on S3 Standard | 39% of the request budget |
| The same every 30 s | $65 a month | A mass failure takes over 30 s to tell from a partition |
| Only a majority may evict | none | Half the nodes lost at once stops the cluster for good |
| **A minority waits for a majority to evict it; one heartbeat for the whole cluster** | 1.1 puts/s: $14 a month | |

The observation behind the choice: a cut-off node does not need to know that each peer is alive. If a majority
exists, it will evict the minority within about 2.4 s, and the log then refuses the minority's verdict, because
every record needs its sender to be a member. So the minority only has to be slower. The single heartbeat covers
what waiting cannot: an even split, where it breaks the tie, and an outsider that must decide whether anybody at
all is alive.

All evictions of one verdict go in one intent. With one intent each, two halves of a partition could interleave
and evict each other down to nothing.

## What the first version got wrong

The scenarios in `crates/node/tests/membership` run on a paused clock, so these times are exact.

- **Outbound-only partition.** The afflicted node answers probes, so the majority sees nothing wrong and never
  evicts it; "wait, then evict them" would have removed four healthy nodes. Probes that *arrive* from the silent
  members are the evidence, and the node resigns. It took 4.1 s at first, as it sat out the full minority wait.
- **A resignation went unnoticed.** The resigning node cannot push its own entry. Its watchers were the two
  members *after* it, which for the oldest node were the two newest; they learned of it, and the new steward did
  not, so shards stayed without an owner. Nodes now watch their predecessors, and the steward polls the tail.
- **The resignation itself took 3.1 s**, spent trying three unreachable coordinators for a second each. It now
  marks them all as suspects and commits directly. The case settles within 2.8 s.
- **The split threshold counted the idle weight of shards**, so a lightly loaded cluster never split. It also
  sat at 3/4 of a fair share, which on three nodes is exactly a quarter of the load: whether four shards became
  five was decided by noise, minutes later. It is now 2/3 of the real load's share.
- **A healthy node was evicted as blind** in one simulated run in 1,500. Its last store request had been cancelled,
  so it looked unanswered; the loop that would have asked again was waiting on a partitioned neighbour; and its
  watcher, waiting on the same neighbour, dated the report 1.8 s late. Asking the store now has a task of its
  own, and a report counts from when it arrived.
- **An overloaded store caused a cascade after all.** On 150 machines at 30 million points a second, one store
  process was saturated. The nodes that depended on it looked blind to watchers that happened to use another, and
  18 were evicted in a minute, each adding a replay to the load. The watcher now needs a prompt answer of its own
  (200 ms), and waits ten times as long if any of 32 other members is blind too.
- **A rack took 6 s where one node took 2.1 s.** Ten consecutive members were cut off on 150 machines, and took each
  other's watchers with them. The roll call found all ten, but only those that had failed a full probe were evicted;
  the rest waited for another round, with its 0.6 s of deference to their (dead) watchers. Now whoever misses the roll
  call gets the remaining 0.8 s of a probe while the witnesses try it, and all go in one entry, within 2.9 s on the paused
  clock wherever the ten stand. Evicting on the roll call alone would save 0.4 s, and would let 0.8 s of silence evict a
  busy node. Other nodes now defer to the watchers for 2.4 s, without sleeping through their own probes: at 1.8 s they
  would all have called the roll just before the verdict landed.
