# Rollups that equal their raw rows

**Problem.** A rollup must equal the raw rows at every moment, after late rows, overwrites, resends and deletions, and must still be there when those rows have expired.
An overwrite cannot be added to a sum without the value that it replaces, and a minimum cannot be subtracted at all. So figures cannot be kept up as lines arrive.

| Option | Exact | Cost | Verdict |
|---|---|---|---|
| Update figures on the write path | Only with a read before each write | On the path that matters most | Rejected |
| A view over raw rows, stored only at expiry | Trivially | No query is faster until its rows have expired | Rejected: half of the purpose |
| Figures inside each raw segment | Wherever no other segment overlaps the series | Every merge computes them again, a new rollup rewrites all history, and a year still opens every raw segment | Rejected |
| **Segments of their own, of whole buckets, with marks that say which buckets are out of date** | By construction | Each raw row is read once more; 7% of the mix's bytes | Chosen |

Only the last was built. A rollup's segments have the ordinary format, with a column for each figure, so merges, splits, volumes, the cache, the second tier, backups and `verify` needed next to nothing.
A bucket that is computed again simply overwrites its old row.

**Marks.** A watermark for the shard is moved back by one late row, and then the whole shard reads raw rows. So each raw part has its own mark, the times of its rows that may be missing, and a scan narrows
that to the series which the part really has. Marks and figures change in one manifest write. A lost mark costs work, never an answer.

**A late row for a bucket whose raw rows are partly gone.** It may be new, or a resend, or an overwrite, and nothing is left to tell which.

| Option | Goes wrong on |
|---|---|
| Merge it into the figures | A resend counts twice |
| Compute the bucket again | What had expired is lost |
| Accept it and leave the figures | An acknowledged point is in no answer |
| **Refuse it** | Nothing silently. Such a line was refused already, as expired; it now stays so when the retention is lengthened |

The refusal has to be ordered against writes in flight and against shards that are behind, with no trust in clocks. Hence two entries in the catalog: *close* a time, have every shard flush and roll up to it, then *seal* it.
Raw rows are kept, hidden, to the start of the bucket that holds the sealed time, so no bucket is ever partly gone. The price is that one damaged shard keeps its database's expired rows from being freed.

**Counts of rows after a field is dropped.** A row with no field left does not exist, and a drop can be undone, so `count(*)` cannot be one stored number. A count for each field does not give the size of their union.
A bucket therefore keeps each set of fields that its rows had. For a regular series that text never changes, and compresses to nothing.

**Bounds that cut a bucket** always get a 400, even while raw rows could answer. Otherwise a dashboard would work for 30 days and then fail. Queries of the raw table do take their ragged ends from raw rows.

**`increase` and `integral`** need what lies between buckets. Each bucket keeps its first and last point, its resets and its area, and stretches are joined in order of time. For evenly spaced points the area follows from the sum,
so a zero stands for it. Series that overlap in time cannot be joined that way: raw queries then ask again by points, and a rollup refuses.

**Late rows as an amplifier.** One late row for each old bucket makes a node read all of those buckets again. Work is paced to a ninth of the time once a burst is used up, which marks make safe.

**What failed on the way.**

- `stddev(kw), avg(kw)` was refused at first: the optimizer had moved their common cast into a projection, which hid the column from the push-down.
- Scans of long histories run in rounds of time. A seam inside a bucket counted it twice, so seams now fall on bucket starts.
- The check of whether a volume needs erasing used the raw rows' retention for a rollup's volume too.
