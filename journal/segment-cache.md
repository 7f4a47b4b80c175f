# The segment cache

**Problem.** A device query reads a few kilobytes from each of a dozen segments. A hit must cost microseconds, the cache
must survive a restart (a restarted node gets its shards back), and a torn write must never become a wrong answer. These
options were reasoned about, not built.

| Option | Verdict |
|---|---|
| A hybrid cache library | Brings its own threads, clock and recovery scan into code that the simulation must replay |
| A file for each block, promoted to memory on a hit | Either small blocks and a hundred thousand files, or a megabyte read for each 2 kB wanted |
| A file for each segment, with a bitmap of what is present | The bitmap and the data must be kept in step across a power loss, so it needs syncs |
| **A sparse file for each segment, of pages that each carry a checksum** | Chosen. A hole fails its checksum like any damage, so presence needs no record |

With a disk there is no second copy in the process: the kernel's page cache is the memory tier, and gives way under pressure.
A small read is tried on the calling thread with `RWF_NOWAIT`, and goes to a blocking thread only if the device is needed.

Names hash the cluster and the segment's key, whose set number is random. A counter would have done until a backup is
restored: epochs then recur, and a warm cache would have served another history's bytes under a good checksum.

## Warming

The cache kept what a node wrote, but not its decoded indexes, and a shard that moved came with nothing. See
[where a query's time went](query-latency.md).

- The writer of a segment decodes the indexes of over 8 kB and builds their postings. Smaller ones cost a query microseconds, and
  80,000 of them would push out those that matter. A compaction drops its inputs' indexes, since the cache would otherwise keep those,
  which were used, in preference to the new ones, which were not yet.
- A new owner fetches a shard's newest segments, one get at a time and at half duty. It waits 5 s first unless the shard came by a
  split, because in a rolling restart most shards are lent for about that long and the fetches would be wasted in the busiest seconds.
  Device queries in the seconds of a restart then had a p99 of 26 to 37 ms, against 14 to 18 outside them.
- So the newest 4 MiB are now fetched at once, even of a lent shard: a move empties the memtable, and each latest reading goes to the last
  segment. In two pairs of rolls side by side, those readings' p99 during restarts was 12 and 23 ms with that, and 17 and 31 without, at the same CPU.
  Queries over an hour gained nothing. Each figure rests on some 17 slow queries.
- Up to 512 files stay open. A device query reads one page from each of a dozen, and opened and closed each.
