# Segments in the order of places

## The problem

On 0.6.0, ten million meters with six readings took 13.7 bytes a point, and their sum 8.4 s and 3.9 GiB. After a split into 15 shards, a cold sum of one field fetched 465 MB
where it had fetched 79. There were four causes.

- Shards are cut by place, and segments were sorted by key. So every shard read every page.
- A short series was mostly overhead: its key, its chunk, two guide entries for each tag, and a header for each run.
- Sets stopped merging at 512 MiB, with one reading of each series.
- A scan held the decoded keys of all sets that share a time.

The floor for those meters, computed from their generator, is 19 bytes a series: 113 bits of readings and 39 of key. That is 1.06 bytes a point.

## Layouts

Only the last was built. The sizes of the others are computed, for the readings of one meter.

| Layout of short runs | Bits | Against it |
|---|---|---|
| One run across all of a group's series, as in Parquet | About 115 | One outlier or odd scale widens all. Scans, merges, repair and rollups would each need a second way to read |
| Headers by column, with a width for each series and no padding | About 132 | The same second way, and strings and gaps still need the old one |
| **Folding**: a reversible transform of a page's bytes | About 155 | A run's values are still padded to bytes, and are decoded a run at a time |

Folding won because nothing past the opening of a page knows of it, and the writer can try it on each page. The price is speed: a scan still costs by the series.

**Keys.** An order by hash leaves neighbours with no common prefix. A dictionary for each shard, with numbers in the segments, would store a key once for good. But every segment would depend
on another object, which splits, merges, erasing and repair must all keep in step. So keys stay in each set, spelled by position, and sparse sets merge further instead.

In a flush of 457,971 meters with one reading each, a series takes 6.0 bytes of index, 4.9 of guide and 4.6 of pages.

**Two orders in one merge** could have been forbidden, but a repair and a lowering must mix them. To hold a whole input set takes gigabytes. So each such segment is read several times, for its next few series.

## First figures

`cargo run --release --example layouts`, one run each on a crowded machine, so only the bytes are exact. Each cell has format 2, then 3. These are from before the two mistakes below were mended.

| | `meters 1000000 6` | `trackers 500000 6` | `wide 1000 1200 60000` |
|---|---|---|---|
| Bytes a point under load | 10.30; 4.46 | 8.33; 4.04 | 0.796; 0.793 |
| Compacted | 5.48; 2.52 | 5.43; 3.32 | 0.772; 0.776 |
| Flush, ns a point | 579; 656 | 514; 603 | 14; 13 |
| Merges under load, ns a point | 260; 345 | 169; 223 | 9; 7 |
| Count and sum under load, CPU | 1.7 s; 2.6 s | 0.51 s; 0.82 s | 3.0 ms; 2.5 ms |
| Compacted | 0.77 s; 0.25 ms | 0.32 s; 0.13 ms | 1.0 ms; 1.2 ms |
| Latest of each, compacted, CPU | 1.1 s; 1.8 s | 0.48 s; 0.59 s | 4.4 ms; 3.9 ms |
| Latest of one, compacted, CPU | 20 µs; 255 µs | 25 µs; 58 µs | 105 µs; 48 µs |
| Sum by the second tag, compacted, CPU | 5 ms; 21 ms | 0.12 s; 0.36 s | 21 µs; 38 µs |

Where the old indexes fit in the cache, scans in bands cost more, since they decode keys each time. That is the price of bounded memory. Totals answer only where no other set
shares a segment's time, which under load is seldom: neighbouring sets share a reading.

## Wrong guesses

- Compacted meters were to take about 1.7 bytes a point, and took 2.5. The planner parts late rows from timely ones by their density in time, and a reading that all meters make in step takes no time. So it would cut the
  newest reading into a set of its own, with every key again. Sparse sets are no longer cut there.
- Folding runs of up to 64 bytes, for a gain of a sixteenth, saved 0.4% on wide rows, and their latest row under load went from 65 to 115 µs. The bounds are now 32 bytes and an eighth.

## Not done

Late rows are not absorbed into settled sets. Those are in volumes within hours, and a set of late rows spans a month, so that needs late sets tiered by time, and one more rewrite of all data.

## The way back

It has [an entry of its own](way-back-of-segments.md).
