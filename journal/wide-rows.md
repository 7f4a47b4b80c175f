# The latest row of 1,000 fields

**Problem.** Queries took 22.5% of the nodes' samples under the utility mix, without the rows that their catch-ups apply. A rack's latest row had two allocations for each column in
the scan's cells, two in the owner's frame and two in the asker's: about 6,000.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| All of a frame's columns in one growing buffer | A column could not grow without moving the others, and every sink, merger and reader would change |
| A frame that stays as its wire bytes, with JSON written from those | A second form for every reader of frames, and a second decoder |
| `SmallVec` for words and validity | It rounds sizes up to powers of two, for which a query is charged |
| **`PerRow`: one item in place, or else a plain vector** | A frame of one row is one buffer, and large frames are as they were. The wire format stays |

Four more changes came with it, and were measured only together with it.

| Change | Its condition | The test that crosses it |
|---|---|---|
| A lone row's numbers are read from the memtable's cells, with no walk | One piece, with one row in view, that is plain or the last of its block | `a_lone_row_is_read_back_whether_or_not_it_is_the_newest`, against the model |
| Otherwise its columns share one pair of buffers | One row is in view | The same |
| A scan of plain rows makes no hash table of its columns, and the names of `*` are sorted by runs | | The same, with a column named twice |
| JSON's names are checked for escapes once, and short decimals are written as integers | Three decimals give the float back, and it is below 10⁹ | `floats_and_plain_names_are_written_as_by_the_libraries` |

## What it gained

Microseconds of two idle nodes' CPU for a query, from [`cost.py`](../experiments/query-trace/README.md). The three builds ran side by side on 8 cores each, three times, without a profile. Each cell is sorted.

| Query | Before | With these | And with the shortcut for one page |
|---|---|---|---|
| The latest row of 1,000 fields | 1,127, 1,376, 1,694 | 658, 789, 872 | 599, 714, 954 |
| That of 50 | 421, 503, 532 | 374, 421, 579 | 370, 377, 538 |
| One device in buckets | 394, 429, 498 | 412, 458, 459 | 379, 387, 483 |
| 100,000 raw rows of long series, in ms | 31, 34, 36 | 28, 33, 37 | 28, 29, 36 |
| 50,000 series of one row, in ms | 29, 31, 39 | 27, 30, 33 | 27, 28, 35 |

So a wide row costs 43% less, and nothing else has measurably changed. The whole mix asks for 790 a second, which makes that 0.45 cores with warm caches.
Under about half of the mix, queries fell from 22.5% of the nodes' samples to 15.9% and 16.7%. That would be 0.8 to 0.9 cores of the whole, but rests on single profiles.

A scan of one shard and one page now also skips the joining of streams, and the large future that asks for more pages. That is within the noise above. In those profiles its two callers fell from 7.4% of the queries' samples to 5.5%.

## What is left

The profile is flat. No function of a query's way has more than 0.6% of the nodes' samples, with the libraries' code that it calls. The allocator has 1.1% in all, and copies as much, mostly of futures and of frames.
A query crosses some twenty layers whose code and data the writes have pushed out of the caches. The meters' lookups have about 2%, in guides, reads of the disk cache and pieces of indexes.
A wide row still costs about 350 µs more than a narrow one, where its digits need about 50. Each of three frames and the scan's cells has over 100 bytes for each column.

The Brightwater mix, whose rows have 50 fields, gained nothing. In two short runs side by side its nodes took 1.90 and 2.01 cores, against 1.81 twice before, and its device queries had a p99 of 7.7 and 8.6 ms against 5.7 and 6.6.
The store, whose code is the same, also took 7 and 12% more, and the counts of scans, fetches and reads of the tail were equal. So that is probably the machine, but it was not shown to be.
