# Packed rows, and what a bulk load really pays for

## The problem

Release 0.4.0 took 2.4 to 2.7 million points per CPU-second on rows shaped like TSBS's, of ten tags and ten integers. That was 1.1 times ClickHouse, and the
target was 4. A short load of the peers' data had fallen by a third since 0.3.0. Half of the CPU was the kernel's, and most of a row was its series key, which went
to the writer, three replicas and the owner. So the guess was that bytes were the cost. **It was wrong:** a sixth of the bytes, by itself, gained nothing.

Figures are single runs of 10 million rows, or of `windlass-load peers --nodes 3`, on a virtual machine of 8 shared cores. Like runs there differ by a tenth.

## The limit

| For a row of 349 bytes, each in a hot loop | ns |
|---|---|
| Copying the text from the socket, and into one buffer (estimated) | 100 |
| Parsing | 210 |
| Packing; checking at the writer; unpacking | 87; 27; 33 |
| Appending, and one flush, at the rates of the peers' data | 110 |
| **All** | **570, or 17 million points per CPU-second** |

The target, about 10 million, leaves 430 ns for every wake, sync, page fault and cache miss, and for the second thread of each core.

## The forms

`experiments/row-forms` has the losers. Each cell is bytes a point, and ns a point to build the form, on a loaded machine.

| Form | The mix | Ten tags, ten integers |
|---|---|---|
| Plain rows | 6.6 | 15.1 |
| Each key once in a batch | 5.7; 1.2 | 9.6; 3.7 |
| LZ4 over plain rows | 5.3; 9.0 | 4.6; 20.5 |
| **Frames: sorted by series, a dictionary of tags, steps from the row before** | **2.4; 5.3** | **2.8; 9.2** |

A dictionary that lasts from one batch to the next would be smaller still, but a slot must be readable alone. Blocks by column, which an owner could append whole,
were not built: a batch has one to ten rows of a series, which is too few for a column.

- **Two bits give each value's size,** as in Stream VByte, so four values are one shuffle. The mix has constants, small steps and noise side by side, and one width for
  a row would have fitted none of them.
- **The owner reads rows from a cursor.** Unpacking them into plain rows first would have left the owner unchanged, but a reply of 2 MiB could then become 180.
- **The writer checks every frame, and the owner only its checksum.** At first both checked, and each piece of a split shard again, which was 4.6% of all CPU.
- **A frame holds 64 KiB of rows, and states its range of series.** The first form had one frame for a batch, and a piece of a split shard spent another 4.6% on
  unpacking its siblings' rows. The smaller dictionaries cost 0.4 bytes a point.
- **What it cost elsewhere.** Bounds in bytes no longer bounded memory: a new series takes 12 bytes in a slot and 400 in a memtable. An owner now looks for room
  between slots, and a writer counts a batch as at least a quarter of its plain size. Packing, checking and unpacking also add 3.5 ns a point to the peers' data, which shrink
  only from 5.0 bytes to 3.5.

The mix is what gains: its one writer moves 37% of the bytes.

## Each bottleneck in turn

| Million points per CPU-second, after each change | Ten tags | Peers' data |
|---|---|---|
| Release 0.4.0 | 2.4 to 2.8 | 4.5 to 5.7 |
| One frame for a batch. The peak rate rose from 15 to 21 million a second | 2.2 to 2.4 | 5.0 to 5.4 |
| The same with splits turned off, as a test | 3.5 | 6.9 |
| Small frames, the [parser's vectors](parser.md) and [open blocks](packed-memtable.md) | 2.6 | 5.4 |
| No flush before the split of a flooded shard; waking for 256 KiB of a body; less prefetching | 3.1 to 3.7 | 5.6 to 6.4 |
| A bulk load lingers for 40 ms | 3.5 and 4.1 | 6.7 and 7.6 |
| Release 0.3.0 | 3.0 and 3.3 | 7.2 to 8.2 |

**The split.** Turning splits off showed that a third of a short load's CPU came with them. The load begins on one shard. The steward asked for a flush, which could not keep up,
gave up after 2 s and split anyway. Then each of six or nine pieces read the whole shard's last three seconds from the store: 1 to 2 GB, for a stream of 0.27. A shard whose flood
has only just begun is now split at once, and the pieces read 0.5 GB. By itself that gave 6.4 against 5.7 on the peers' data, and nothing that showed on ten tags (3.3 against 3.4).

**Wakes for a body.** A large body is read on a thread of its own, and the event loop wakes that thread each time bytes arrive. With `SO_RCVLOWAT` the kernel waits for 256 KiB while
much more is still to come. It was ahead in all three pairs of runs, by 8 to 18%, but it removed only 8% of the context switches, so some of that is noise.

**The puts.** This was found last, and gained most. A write counts the time that it has already waited towards its linger, which suits small ones. A large request has always used it up, so each
got a put of its own on each of three streams: 2,000 puts for 1,000 requests. The store took a fifth of the CPU for 300 MB. With `--wal-linger 40ms` as a test there were 500 puts, and the rate
rose too. A stream now does that by itself after 16 large batches in a row, and stops at the first small one. The price is up to 35 ms more for a request of a bulk load.

| Tried, with no gain | Result |
|---|---|
| No huge pages | 2.5 against 2.2, and 5.1 against 5.0 on the peers' data |
| Two threads a node | 2.6 against 2.2, with 50 MB less in each node. It would cap a larger machine |

## What binds it now

The target is missed: in one run with ClickHouse, of 4 million rows on a crowded machine, the ratio was 1.8 where 0.4.0's was 1.1 to 1.4. On the peers' data most of the
loss since 0.3.0 is won back with 10 tables, and all of it with 80,000 (7.0 against 6.9). Before the last change, these were the shares of the six processes on ten tags:

| Part | Share |
|---|---|
| The first touch of 1.7 GB of memory, at nearly 3 s a gigabyte on these machines | 18% |
| Waking threads | 11% |
| Parsing | 10% |
| Applying, with its cache misses | 9% |
| Copying, in the kernel and out | 8% |
| Dividing by shard, packing and checking | 8% |
| Flushing and compacting | 4% |

No one part is left whose removal would give even a quarter more. The peak rate, 22 to 26 million points a second, seems bound by the machine: the cluster takes 6 of its 8 cores, beside the sender.
A longer load would spread the first touch and the split over more rows.

## In the mix

Parsing, inflating, packing, applying and the compute threads were 13.8% of 0.4.0's CPU under the mix, and 13.3% after these changes (one run each). Parsing fell from 4.5% to 3.3%, and packing
gave half of that back. The aim of halving them is missed. The flush's profile is flat, and inflating is already libdeflate's inner loop.
