# An index that is read in pieces

**Problem.** A table's index was decoded whole, in every segment that a scan's time reached. Among 2 million devices, a query on one took 0.17 CPU-s
with one reading each and 6.9 with ten, because the decoded indexes no longer fitted their cache. A retired device's last row opened every segment in turn.

| Option | Verdict |
|---|---|
| The least and greatest key of each segment, in the manifest | Costs no read, but finds only the first tag of the key. A device is often the second, after its site |
| Cut a large table into many small ones, each with its own pages | No new decoder. But a column is then no longer one range of bytes, and a scan of all series has thousands of sources |
| A Bloom filter for each piece | A lookup reads all of the filters, so it still grows with the series |
| A map from tag values to pieces, for each segment | One page for each lookup, but of each of a set's 32 segments |
| **That, and a second map from values to segments in the segment where the table ends** | Two small reads rule a whole set out |

These were weighed by arithmetic, and only the last was built. Only the index is cut. The pages stay where they were, so a scan of all series joins the
pieces into one index and runs as before.

The map to a set's segments could have been an object of its own. Within a segment it needs no key, no sweep and no entry in the manifest. It is only a hint: if that segment has been rewritten,
or the table ended exactly where a segment was full, each of the others is asked.

| Shared 32-core machine, one node | 0.4.0 | Format 2 |
|---|---|---|
| One of 2 million devices, 1 and 10 readings each: CPU-s a query | 0.17, 6.89 | under 0.01, 0.01 |
| The same: the node's peak memory, MiB | 413, 1,706 | 100, 110 |
| A retired device among 100,000, after 25 and 250 readings, cold, with S3's latency: seconds | 0.8, 5.0 | 0.3, 0.3 to 0.4 |
| The same: gets, with those of the node's start | 70, 313 | 40 to 42, 47 to 66 |
| `cargo bench -p windlass-segment -- mix 0.03 14`: bytes a point under load, and compacted | 1.317, 1.231 | 1.317, 1.231 |
| The same: flush, ns a point; CPU of 500 queries a second, cores | 17.9; 0.023 | 16.4; 0.021 |

The last row is one run of each, and its difference is noise. A table of under about 1,000 series has one piece and no guide, so the mix pays a byte for each segment.
In that run the latest reading took 8.2 µs against 7.1. The planner has since stopped making lists for the sets that it does not reach, which was not measured again.

Part of the gain for the retired device is not the format's. The search for the newest rows opened one segment after another. It now opens four times as many sets each time that it finds nothing.

**Rounds.** A scan held the indexes of all its segments until it ended, which for a year of one shard is gigabytes. It now ends a round once the indexes that it is done with
take 32 MiB. Late sets span a month and are opened again in each round, so a round goes on until it is done with more than it would carry over.
