# Freeing erased rows

**Problem.** Retention, row deletes and dropped fields must take effect at once on every node, be ordered against writes, and
really give the space back, on shards that nobody writes to as well.

**No answer depends on the rewrite.** Scans mask by the catalog, and an owner first catches up with the query's catalog. The
scan message carried that sequence from the first release, before anything used it, because adding it later would have
needed a second form. The rewrite is only housekeeping, so it needs no record of its progress: a segment's stamp says which
deletes it has had, and a new owner simply looks again. [Retiring a deletion](retiring-deletes.md) is the one thing that waits for it.

**Expiry is not monotonic by itself.** A merge drops an expired overwrite, while the value under it still sits in an older
segment. If the cut-off then moves back, the old value shows. It can move back in two ways.

| Cause | Options | Choice |
|---|---|---|
| The retention is lengthened | A floor that never falls would hide later backfill, acknowledged, for ever. Destroying strictly oldest first never proceeds in a segment that also holds a table without retention | Lengthening is recorded as a delete of what had expired, ordered by stamp like any other |
| The next owner's clock is behind | Clocks cannot be trusted, and retention is defined by one | Rows are destroyed a minute after they are hidden, by [a time that the next owner reads](retention-clock.md) |

**A dropped field must not read as NULL.** A query planned just before the drop would have got the column with every value
missing, which is true of no moment. The owner reports the table's last erasure as the snapshot's stamp, so the query plans again.

**The expired share is read from chunks.** It was estimated from the segment's root, with rows taken to lie evenly over its bulk. Seven
devices whose clocks were 20 years ahead stretched that bulk, so a segment that was 88% expired counted as 0.1%, and was kept. A table's
index has the time and weight of each chunk. It is read only once the bulk has begun to expire: late rows make nearly every
segment straddle the cut-off, and reading all their indexes each hour would empty the cache.
