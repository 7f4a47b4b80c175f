# Repairing the catalog

In 0.3.0 one flipped bit in a checkpoint's pack stopped all three nodes of a test cluster, at the next merge. Yet a checkpoint holds nothing
that the log does not. A flipped bit in the header of the newest entry did the same, because the check that tells "nothing new" from an
emptied bucket took it for another cluster's entry.

| For a damaged run | Verdict |
|---|---|
| Stop, and have an operator delete the checkpoint (0.3.0) | An outage for something that can be derived |
| Rebuild only that run | A run does not record which entries it covers, and older ones are folded |
| Take its blocks from other nodes' caches | They hold only what they have used |
| Replay the log from entry 1 into one new run | Chosen. It needs no new format, so it works beside 0.3.0 too |

The replay costs a get for each entry ever made, so the node that finds the damage asks the coordinator to do it, and waits a random time
before it does it itself. If an old entry is lost as well, the tables of that run fail by name, and later checkpoints leave the run alone.
Otherwise every merge would fail on it, and the tail would grow for good.

A lost root is cheaper: a running node holds one. The catch is its generation, which must be above any that another node holds, though the
object that said so is gone. The new one is the highest that a pack's name or this node knows, plus the log's length. If that were ever
too low, the node with the higher one would take the root for damaged in turn, and repair it.

## A missing newest entry

| Reading of "my newest entry is gone" | What goes wrong |
|---|---|
| The bucket was put back to an earlier state, so stop (0.3.0) | The nodes restart on the shorter log, and give the lost entry's table IDs out again |
| It is damage, so put it back | A bucket that was really put back is refilled entry by entry, and its lost WAL goes unnoticed by the catalog |

We put it back only if the entry before it is intact, and only on a node whose own join has been seen in that bucket, since a node on a
restored copy lacks exactly its own join. A bucket that is put back by one entry now passes for damage. One that is put back by none always
passed, so little is lost.

Nothing names the very last entry once every node has stopped. An object that records the log's end was considered. It costs a put a second,
and a backup of a running cluster could copy it newer than the log, which would make a good backup refuse to open.
