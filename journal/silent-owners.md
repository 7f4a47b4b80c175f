# Queries beside a paused owner

A query of a paused node's shards took 3.5 s, and should take 1 s. Each figure below is from one run of `windlass-load run --scale 1 --pause` on an
8-core machine whose speed drifts, with 6 nodes and 3 store processes.

| Build | Slowest query, ms | Its p99 during pauses | Slowest write |
|---|---|---|---|
| 0.4.0, which waits for the eviction | 3,490 | | 502 |
| The shards move after 0.25 s of silence | 2,245 | 1,262 | 455 |
| The same with packed rows, after a longer warm-up | 2,687 | 1,434 | 1,081 |
| New owners read 256 ranges with one get | 930 | 311 to 401 | 606 |
| A new writer reads the last slots first, to answer for batches in doubt; two runs | 967, 1,106 | 387 to 729 | 516, 371 |

## Moving, and not evicting

A shorter failure timeout would have been no code at all. But an eviction throws away a node's requests and caches, and a wrong one makes overload worse.
A move costs only the rows that are applied again, and is undone by the rule that takes shards home. A follower for each shard would answer at once, and would double the
fetches and the memory for unflushed rows at all times.

The probes are held back for 0.4 s to save messages, which is too slow here. So the sign is a scan with no reply, which costs nothing while all is well.

## The replay was most of it

**The guess that detection was most of the wait was wrong.** With the move at 0.25 s, a shard of 600 kB still took a second to catch up, and one of 35 MB took 0.6 s.
The time followed the number of gets and not the bytes. A new owner made one for each slot with rows of each shard, which filled the machine and held writes up too.

| Option | Why not, or what it gave |
|---|---|
| Keep all unflushed slots in the writer's memory | 450 MB for the mix, and nothing if the writer is the paused node or has just changed |
| Keep them on its disk | The same gap, and a copy of every byte at all times |
| Flush busy shards sooner | More segments and merges at all times |
| **Many ranges in one get** | The fourth row above. S3 has no such get, but its slots are 20 times fewer |

Slots never change and each part has a checksum, so the store answers from any replica with no leader. What it lacks, or what fails the check, is read the ordinary way.

## What is left

The slowest shard now takes 0.25 to 0.64 s, for 17 to 33 MB of rows applied on one thread. A paused writer costs 0.27 s until its stream is sealed and committed,
and 0.35 s in all. The write of 516 ms came in the pause of another node, and its cause was not found.
