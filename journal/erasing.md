# Deletes without tombstones

**Problem.** A row delete must remove what was written before it and spare what is written after, in segments that are
immutable, without a change to their format.

| Option | Why not, or why |
|---|---|
| Write tombstones into each shard | A second durable path, with its own fence, to every shard that the table touches |
| Store a sequence with each row or chunk | Space on every row, for a rare operation |
| **One stamp for each segment** | The summary had it already |

The stamp is enough because whoever writes a segment applies every delete up to the stamp that it records. So a delete is
either wholly applied to a segment or applies to all of it. In memtables each batch still has its own stamp. A flush or a
merge whose catalog is older than its data would break this silently, so it is refused.

A delete needs no mask of rows. It cuts a chunk's time range into the pieces that are left, and the merge already handles
pieces. A chunk that has been cut is no longer whole, which turns off statistics and copying for that chunk alone.

**Dropped fields** were harder: a row whose only field was dropped no longer exists, even for `count(*)`, so a scan has to
look at fields that it did not ask for. Fetching them all would multiply its reads by the table's width until the segment is
rewritten. It fetches two *witnesses* first. If one has a value in every row of each chunk, as is usual, that settles it;
otherwise the slice runs again with every field.

**Retention must not move back.** A merge may discard an expired overwrite while an older value of the same point remains in
another segment. If the cut-off then moved back, the older value would show. Lengthening a retention therefore has to act as
a delete of what had expired.
