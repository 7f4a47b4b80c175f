# Packing rows as they reach the memtable

**Problem.** Up to release 0.2.0 a memtable kept each batch as it came, and an index of where each series' rows were. That is
274 bytes for a row of 50 floats. With 60,000 devices a shard's 96 MiB were full after six samples, so every run in a flushed
segment had six values, and paid for a header, a survey, a frame and a lookup. The same six rows then cost 2 bytes a point to
store three times over, and two rounds of compaction. In a profile of all processes on a loaded host, flushes and compactions
were a quarter of the CPU, and faulting in the nodes' memory another tenth.

So the cost of encoding was only the symptom. The cause was how few samples fit in memory.

## Options

| Option | Verdict |
|---|---|
| A larger limit for raw rows | The node's bound allows 9 samples in place of 6 |
| Flush to memory with the segment's codec, and merge there | The same six-value runs, and the same work. It saves only the puts |
| A column for each field of each series | Each row writes 50 cache lines |
| Raw rows for each series, transposed every 16 | The waiting rows alone are 200 MB |
| A fixed base row and 16-bit offsets | Any row can be read alone, but it halves the size at best |
| **Steps from the row before, a byte or two each, rows side by side** | One vector pass and one new cache line a row. A third of the size |

The first five were weighed by arithmetic. The last was built, and timed against release 0.2.0.

## The design

- **Steps point backwards.** A block keeps its newest cells whole, which adding a row needs anyway. So there is no base row, and
  the latest reading is the cheapest to find.
- **A mark, not a wider row, for what does not fit.** A client that prints 21.5 and then 21.25 changes a cell's type, and a tenth of
  the mix's lines omit fields. With one width for a group of columns, either would have made most groups raw.
- **A block is a piece, like a chunk.** Its times rise, so the code that lines up overlapping chunks lines up blocks too. The flush
  lost its own transposition, and shares `rewrite.rs` with compaction. A late or resent row starts a small block beside the open one.
- **No order is stored with a row.** Blocks rank by epoch and then by age. That needs the batches of an epoch in order, so a replay
  still fetches 32 objects at once but applies them by slot, and the memtable asserts it.
- **Mantissas stay mantissas.** A flush used to divide each by a power of ten, and then multiply and divide again to find it.
- **A flush is a stream of 16 MiB segments,** made in steps of a few milliseconds. As one object it would now be 100 MB.

## Results

`cargo bench -p windlass-segment`, ns a point, three alternating runs on eight cores of a loaded 32-core machine. Bytes a point
after compaction did not change: 0.988 and 1.238.

| Data | Version | Append | Flush | All compaction |
|---|---|---|---|---|
| `peer 20000 6` | 0.2.0 | 3.6–4.8 | 29–36 | 29–35 |
| The same six samples a flush | Packed | 4.0–5.3 | 14–20 | 19–23 |
| `peer 20000 25`, which now fits | Packed | 3.6–3.8 | 6.2–8.4 | 4.8–7.6 |
| `mix 0.03 12` | 0.2.0 | 2.4–2.5 | 17–19 | 18–22 |
| The same | Packed | 5.0–6.2 | 13–15 | 19–22 |

The mix flushes by the clock and had long runs already. For it the change is level in CPU, and moves 3 ns a point onto the path of
an acknowledgement. On the peers' data an append costs no more than before, although it now reads every cell: it guesses that the
next row is of the next series, which spares the hash lookup and tells it what to prefetch.

## What went wrong

- **The first timing was no better than before,** 29 ns for a flush. The benchmark's helper began a new epoch every few batches, so
  each row got a block of its own. Rows that never join a block, as from a client that writes backwards in time, cost about what
  every row used to.
- **The bound on unflushed memory was overshot,** which an existing test caught. Blocks were counted by capacity, and all series of a
  fleet outgrow theirs in the same batch. They are now counted by length and a quarter.
- **An older node could have been sent out of memory.** Found in review: 0.2.0 replays rows unpacked, so after a crash in a mixed
  cluster it would have needed three times the bound. Up to level 31, rows count at their full size.
- **Copies piled up.** Found by reasoning about the worst input. A client that sends the same lines again and again makes blocks with
  the same times, which no stretch can part, and a flush would have decoded up to 100 million values before it dropped the overwritten
  ones. They are now settled as they are read. Thousands of blocks of one series that interleave *without* repeating a time are still
  decoded together.
- **Two thirds of the integer encoder's samples were on one load,** of a struct that had just been stored in pieces. Inlining the
  function that returned it removed the stall.

## Requests that overtake one another

In a load over 16 connections, about a third of the requests arrive after a later one. Each began a new block in every series, because a row
could not join a block that was older than one which ended after it. That rule was stricter than it needed to be: the order of two blocks matters only
where both hold the same time. A late row now joins the open block that ends latest before it, unless a newer block has its very time, as in patience sorting.
A few blocks then fill side by side. A flush also puts interleaved values straight into their rows, where it used to sort each column.

On rows of ten tags and ten integers, flushes and compactions fell from 9.6% of the cluster's CPU to 3.9%. Applying rose from 5.5% to 10%, though that run also
replayed more: six open blocks are more cache misses than one. So only the block that the previous series used is now prefetched.

Reading a whole tile of a column with no branch was tried too. It changed nothing (7.1 ns a point for a flush either way), and was taken out.
