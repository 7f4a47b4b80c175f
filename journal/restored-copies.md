# A restored copy beside its original

**Problem.** A backup keeps the cluster's ID and its members' addresses. Rehearsing a restore with the original's settings
showed that a node on the copy passes admission, since the live members answer it, and that the live coordinator commits its join.

| Cluster | What the node on the copy did |
|---|---|
| 3 nodes, which read the tail themselves | Exited within 10 ms of joining: its bucket lacked the entry |
| 10 nodes on a store as slow as S3, so behind a relay | Took its namesake's shards and served for 5 s, until its periodic look at its own bucket. Of 1,321 acknowledged points, 83 were only in the copy |

The `wrong-bucket` fault had missed this. It uses another cluster's bucket, which the peer handshake refuses.

**Choice.** `Log::join` ends with one read of the newest entry from the node's own bucket. A copy cannot hold an entry that
the original committed after the backup, so the check is exact, and it costs one get for each start. A test on 12 simulated
nodes fails without it. The run on real processes was not repeated.

That check comes after the join is committed, so a live node of the same name would still exit. Admission therefore holds
back a node whose namesake is running until it sees a heartbeat in its own bucket. Giving the copy a new cluster ID would
cure both, but means sealing every object again.

**Under a new name** nothing held the node back. Its join landed in the original. If the copy was too old for the missing
entries to come with the answer, it waited for an entry that its bucket would never hold, gave up, and joined again, for ever.
Waiting for a heartbeat would have slowed every first start, and silence proves nothing, so the node could not have stopped.
Instead it asks the member that would commit its join how far the log goes, and then reads its own bucket. An entry that a
member has and the bucket lacks is proof. The node exits with the remedy, and the original never hears of it.

If the original has committed nothing since the backup, [the node waits](bugs/members-restored_copy_joins_quiet_original.md). With a peer secret of its own, the copy starts after 6 s and leaves the original alone.
