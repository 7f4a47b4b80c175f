# A manifest of ranged parts

## The problem

Shards could split but never merge, because a manifest listed whole segments and the shard's own range decided what of them
counted. Two things would go wrong in a merge that only joined the lists:

- P splits into A and B, and both list P's segment S. B overwrites or deletes a row and compacts S away. A still lists S. After
  the merge, S's stale row is in range again.
- A and B may both inherit P's WAL, and B may have flushed later writes over it. Replaying it for the whole merged range would
  rank P's rows above B's segments.

## Options

| Option | Cost of a merge | Verdict |
|---|---|---|
| Compact both parents first | Rewrites all inherited history, up to gigabytes, and a split may come in between | Not built |
| Merge only parents with nothing inherited | Old large segments are never compacted, so most shards would never qualify | Not built |
| Each part and each log carries the range for which it counts | One manifest put. One byte more for a whole part, about 20 for a narrowed one | Chosen |

The manifest became a value in a crate of its own, with `apply`, `project` and `union`. Its model test runs 200 histories of 150
steps against a plain map.

A union interleaves the parents' parts by rank, so that compaction finds segments of like age together, and joins two listings
of one segment. The first version joined them only if their ranges adjoined. The model showed that a middle child which had
dropped the segment, for having no row in it, left two listings for good. They are now joined across any range in which the
segment has no row.

## Finding a merge's parents

The catalog's `Shard` has a list of ancestors and cannot grow a field. So a child walks that list from the newest on, and takes
from each manifest what is still uncovered of its range. We believed that the newest ancestor with a position is always its last
holder. That is true of real ranges. But a manifest of the first form has none, and a shard that was never claimed has a copy
of its parent's. In a real upgrade such an ancestor lay between two parents by ID, and the merged shard could not be claimed.
After the newest ancestor, only manifests with a range of their own now count, and the catalog refuses a merge unless every
parent is known to have one.

The list would grow with each cycle of splits and merges. So the entry that makes new shards also names the ancestors that no
parent's manifest mentions any more, and the children do not get those.

## The rank in a segment's key

Segments were named at random, so their order was known only to the manifest. Modification times do not give it: a compaction's
output is newer than flushes that rank above it. A second copy of each manifest would double its puts, which are about $110 a
month for the mix on S3. The key now ends in a rank, made of the epoch and a count of flushes, which a compaction's output
inherits. That costs nothing, and a lost manifest can be rebuilt exactly.
