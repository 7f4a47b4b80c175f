# Series in pages, and narrow rows in place

## The problem

A [packed memtable](packed-memtable.md) suits 60,000 devices of 50 fields. A new series cost it three allocations, an insertion into a tree of keys, and 450 bytes: 2.5 µs for a meter
that then sends one row. That was about a tenth of the utility mix's CPU during the meters' minute. A row whose series was not the next took four cache misses in turn, or 1 µs.

## Options

All but the last were only weighed.

| Option | Verdict |
|---|---|
| The same structure without the tree, and with overlapping lookups | Still two allocations and 300 bytes a series, and five cache lines a row |
| A log in order of arrival, with a pointer back in each row | The quickest to write (8 to 20 ns in `experiments/series-dictionary`). But reading a series is a cache miss for each row |
| That log, packed into blocks when a reader asks | A scan of low priority would hold the write lock, and be charged the blocks |
| Readers copy rows out under the lock | A flush would double the memory |
| **Pages of 32 series, each with a pocket of plain rows; copied on write** | Built |

## The design

- **A pocket takes only a row that is later than all of its series.** Such a row overwrites nothing, so pockets rank before blocks, and a late row goes to a block
  without anything being moved. The first sketch emptied the pocket into blocks at each late row.
- **The pockets of a page grow together, and only while they are half full.** One busy series among idle ones goes to blocks, as before.
- **Up to four columns a plain row is no larger than a stepped one,** so a full pocket is kept as it is. Wider rows use their pocket once.
- **Blocks are not part of the page.** A query for one battery rack would otherwise make the writer copy the blocks of its 31 neighbours.
- **Writers keep no order of keys.** The first reader sorts, seven bytes at a time, and leaves the order for the next.
- **Rows that miss the guess wait, 32 at a time,** and each step of their lookups is prefetched for all. That needs a hash table that tells where a hash lies, which hashbrown does not.
- Pages and tables are counted by their capacities.

## Results

Method as in [series numbers](series-numbers.md). Both sides read frames of the first form.

| Shape | Applying, ns a line: before; after | Bytes a line in memory |
|---|---|---|
| One field | 164, 129; 95, 102 | 36; 25 |
| Two fields | 151, 152; 69, 78 | 36; 28 |
| The same in no order | 1,066; 289 | 36; 28 |
| Every line a new series | 2,506; 311 | 446; 155 |
| The utility's meters | 2,542; 320 | 453; 185 |
| Its homes | 583; 259 | 146; 135 |
| TSBS | 210, 147; 201, 164 | 35; 37 |
| 50 fields | 326; 312 | 142; 145 |
| One line of ten fields a request | 398; 486 | 56; 66 |

Flushes cost what they did, although they now sort: they free far less. For meters they are now the largest stage, at 1.5 µs a series. A profile shows cache misses, since key order is not that of memory.
Scans of a memtable were not timed. A reader's handle grew from 8 bytes a series to 24.

## What went wrong

Three tests of the bound on unflushed memory stopped reaching it, since they assumed 400 bytes a series. That was seen only after the change had gone in.
Their loads were scaled to the new size.
