# Series numbers: local to a batch, or lasting

## The problem

In 0.6.0 a write's cost followed its lines, not its points: a line of one field took a whole cluster 1 µs. Its key was built, hashed for a shard, hashed again and
sorted, spelt, checked, unpacked for a fingerprint, unpacked at the owner and compared. The aims, in points per CPU-second of the cluster, were 3 times as many
for one and two fields, 2.2 times for lines like TSBS's, and 1.4 times for 50 fields.

`cargo run --release -p windlass-segment --example write_path` times each stage on one core, and `windlass-load shapes --nodes 3` a cluster. Unless it says otherwise,
a figure here is from a crowded 32-core EPYC machine, **where like runs differ by up to half**. Versions ran in turn. Bytes are exact.

## The rivals

| Design | For | Against |
|---|---|---|
| A. A lasting dictionary for each stream. The parser maps a line's text to a number | Least work and fewest bytes while series return in order | A slot cannot be read alone. Followers, `repair` and a new writer wait for the dictionary, and its loss costs every later row. Each parser holds all series. It must be trimmed and erased |
| B. The same, with the keys said again every few slots | Bounds the loss | Only weighed. A device reports every 10 s or more, which is 2,000 slots, so every key would be said again anyway |
| **C. Numbers local to a batch, and others local to a memtable** | No state but the memtable's | A key is still hashed to find its shard, to pack and to check, and compared at the owner |

A was built as a bound, in `experiments/series-dictionary`. It has no nulls, strings, errors, check or real segment, and stores no dictionary, so its bytes leave out the keys.

| ns a line up to the memtable; bytes a line | A, series in order | A, by hash | C, as it is in the product |
|---|---|---|---|
| One field, 200,000 series | 34; 3.5 | 160 | 240; 5.5 |
| Two fields, 100,000 | 43; 6.0 | 95 | 157 to 179; 8.8 |
| TSBS, 4,000 | 138; 13.9 | 203 | 557 to 611; 22.9 |
| 50 fields, 60,000 | 845; 128 | 1,166 | 1,151; 177 |
| Millions of series of two fields. A third of A's lines are new ones, and all of C's | 312 | 642 | 397; 30.5 |

**A is the faster on small, orderly fleets, by 100 to 450 ns a line,** of which some is what it leaves out. C was chosen all the same. A's gain is gone at the size that
hurts, 30 million meters in no order, where each lookup misses the cache and every parser would hold gigabytes. And it would put a new stored object under every promise.

## What C is

- **The sender's order is kept.** The first form sorts a batch by hash, which scatters neighbours. The second links each row to the next of its series, in one pass.
- **A key is a patch of the one before,** if they differ in up to eight letters of one value. A patch cannot spoil a key, so the check does not read it again.
  A mask of all differing bytes was weighed and dropped: one value of another length shifts all the rest. The dictionary of tags stays for such keys.
- **Cells lie in two lists for each frame,** whole ones and steps, so a row of one field has no control byte or shuffle of its own.
- **Fingerprints come from packing or checking,** in both forms, and go into a table that can be prefetched. The library's table took 6.4% of a cluster's CPU on one field.
- **A writer does not check what its own node has packed.** The owner still unpacks it. To skip that, the writer would have to hold rows plain, at up to 15 times the size, to save about 20 ns.
- **The parser remembers the last line:** the text of its time, of its tags, and the request's tables. That is A's trick with a memory of one line.
- The memtable has [an entry of its own](paged-memtable.md).

## Results on one core

ns a line for parsing, packing, checking, applying and flushing. Every run is listed.

| Shape | Before | First form | Second form | Bytes a line: first; second |
|---|---|---|---|---|
| One field | 561, 448 | 351, 393 | 276, 275 | 10.8; 5.5 |
| Two fields | 522, 540 | 300, 327 | 215, 197 | 21.5; 8.8 |
| The same in no order | 1,425 | 639 | 583 | 23.1; 22.3 |
| TSBS | 900, 683 | 743, 653 | 621, 673 | 25.2; 22.9 |
| 50 fields | 1,926 | 1,959 | 1,847 | 177; 177 |
| One series at 10 kHz | 255 | 273 | 224 | 5.0; 4.8 |
| Every line a new series | 4,035 | 1,806 | 1,295 | 31.2; 30.5 |
| One line a request | 1,162 | 1,265 | 1,470 | Plain |
| The utility's meters | 4,496 | 2,077 | 2,468 | 44.5; 44.1 |
| Its homes | 2,094 | 1,670 | 1,609 | 109; 109 |
| Its phasors | 1,314 | 1,226 | 1,232 | 86; 86 |

A lone line takes the same path in both forms, and is 0.1 to 0.3 µs dearer than before, in a request that costs over a hundred times that.

| Parsing alone, three builds side by side | Before | The last time, no calls to copy, fields past 512 in the quick loop | Also the last tags, and fetching ahead |
|---|---|---|---|
| One field | 114 | 96 | 82 |
| Two fields | 100 | 71 | 55 |
| 50 fields | 587 | 566 | 645 |
| A battery rack's 1,000 | 23,170 | 14,278 | 13,700 |

## In a cluster

**The first guess, that the hot loop's gain would carry over, was wrong.** With the new memtable, the first half of the parser's changes and the first form, one field went
from 0.89 to 0.95 million points per CPU-second (one run each). Of those 1,040 ns:

| Part | ns a line |
|---|---|
| Packing, checking and applying | 230 |
| The kernel: sockets, disk and wakes; page faults | 150; 82 |
| Parsing; dividing by shard | 105; 37 |
| Flushing and compacting | 95 |
| Copies in user space | 75 |
| Remembering points for late batches | 71 |
| The allocator, the runtime, checksums and the rest | 195 |

So 600 ns lie outside what series numbers can touch, except through fewer bytes. Three times as fast is 370 ns, which design A would not have reached either.

### Against the aims

On an idle 32-core machine, in turn, with `--lines 15000000` and every count and sum right. The new build has **every** unfinished format on: homes, partitions and the third segment format too.

| Million points per CPU-second, flushed and compacted | 0.6.0 | New | Ratio of medians | Aim |
|---|---|---|---|---|
| One field | 1.02, 0.75, 1.07 | 1.57, 1.58, 1.65 | 1.5 | 3 |
| Two fields | 1.78, 1.76, 1.85 | 2.72, 2.92, 2.96 | 1.6 | 3 |
| TSBS | 5.70, 5.58, 5.69 | 4.12, 4.22, 4.48 | **0.74** | 2.2 |
| 50 fields | 8.55, 8.49, 8.93 | 7.82, 6.73, 8.32 | **0.91** | 1.4 |

All four are missed, and two are worse than before. **The cause of that is not known.** The hot loop shows no such loss, but it has no splits, no requests that overtake
one another, and writes the second segment format. One cost is this design's: a numbered frame has no span of hashes, so each piece of a split shard unpacks all of it. That was
a few percent in a profile of a debug build. The next step is the same benchmark held at levels 67, 77 and 78, which also tells whether the default build has lost anything.

### A flood of unique tags

Six senders flooded one database for 30 s, on three nodes of 512 MiB, while another wrote and counted. One run each, of debug builds.

| | Series taken | Peak memory of a node | The other's failures | Its p99, ms: writes; queries |
|---|---|---|---|---|
| 0.6.0 | 3.4 million | 297 MiB | 0 | 346; 68 |
| New, with every unfinished format | 9.3 million | 321 MiB | 0 | 388; 1,631 |

In calm both were under 40 ms. So memory is bounded, but **a flood still slows other databases,** and their queries more than before, when it stayed on one node.

## The way back

Row 77 is undone by waiting. Receivers and writers pick the form from the catalog for each batch, so they go back to the first once told of the lowering. The level may fall
when no such batch is in flight and no kept slot states level 77, which includes those kept for undoing and by pins. Segments and memtables hold nothing of it.
A slot that `repair` has salvaged keeps its frames under an older header, so the lowering must wait for those by their place in the stream, and not go by headers.
