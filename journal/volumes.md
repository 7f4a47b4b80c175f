# A manifest that does not grow with age

**Problem.** At 1.2 bytes a point, a year of the mix is 7 million segments: 17,000 for a mean shard and 700,000 for one of 6,000 devices. At about 80 bytes each, those
manifests would be 1.4 and 55 MB, and each flush wrote one whole. The owner also held a handle for each segment, and each scan looked at them all.

| Option | Flush | Takeover and memory | Verdict |
|---|---|---|---|
| A log of edits with checkpoints | What it adds | Still all of the history | The fence would no longer be one compare-and-set |
| Fixed chunks of the list, all read at a claim | What it adds | The same | Simplest, and half of the problem |
| Larger segments | A constant factor | A constant factor | A delete rewrites more |
| **Volumes: parts that stand for other parts, read when a scan needs them** | At most about 160 parts | The same parts | Chosen |

Only the last was built. Because a volume is a part, splits, merges, the cache, the second tier and shared scans needed next to nothing. Another node that helps with a scan is sent the volumes and opens them itself.
What did need care is everything that asks whether a segment is listed: the sweeps, `verify` and `repair`. A sweep that cannot read a volume deletes nothing.

**Late sets.** The first plan bound the oldest run of the list as it was. That would have frozen the thin set of late rows which each merge leaves, and a scan of an old hour would open
every such set of the following month. Settled sets now move in front of those, as a merge may. The volume has to go in front of them too: placed at its first input, it would strand them behind the volume before.

**Erasing.** A delete looks at every segment that is older than it. So a volume holds its tables' times and a guide to its tag values, and its owner remembers the erasures under which it last found the volume clean.

**What the benchmark found.** `windlass-age` first showed a flush of 48 ms at a year against 18 at a day, with a manifest of 2 kB. An ordered flush also looks for lost objects, and did that by listing the shard's directory.
The listings also doubled the nodes' memory and slowed the queries after them by two thirds. It now asks for each of the manifest's own parts.

**What still grows.**

- The bundled store holds each key in memory. That is several hundred bytes for each segment and each pack of the catalog, and more for a segment of full size. Segments on a second tier avoid it, and
  [packs](packing-the-log.md) do not.
- About ten minutes after a takeover, the sweep for what a crash left behind lists the shard's directory and reads its volumes, once. The benchmark's rounds are over before that.
- The last reading of *every* device has to open every segment, since any may hold a device that no other has. Its memory is bounded, and its time is not.
