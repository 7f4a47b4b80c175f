# One large shard: stalls, and the pace of its flushes

## The problem

A shard of millions of new series silenced its owner, which was declared dead, and then its heir. On separate machines one node was
sidelined four times. On one machine the queries of 30 million meters stalled for 6 s and writes for 0.9 s. One cause was known:
`Marks::grow` rehashed a memtable's whole index on the event loop.

## Finding the rest

| Watchdog | Verdict |
|---|---|
| A timer that measures how late the loop is | Wakes an idle node, misses the workers, and cannot say who was to blame. Only weighed |
| **Timing each poll** | One more reading of the clock. It names the task, and its CPU time tells work from waiting |

With `--log info,windlass_base=debug` each poll of 10 ms is logged. `perf record -k CLOCK_REALTIME` then gives the samples that fall in it.

| Stall | Size | Found by | Now |
|---|---|---|---|
| The index is rehashed whole | 160 to 330 ms | `perf` | Extendible hashing, in parts of 128 KiB |
| Lists of series double | Not measured | Reading | Lists of chunks |
| A scan holds the memtable's lock for all its series | Not measured | Reading | It lets the writer in after each 512 |
| A scan by a tag that millions of series share counted as light | Not measured | Reading | It is costed by the index, and goes to a compute thread |
| A memtable, a scan's series or a broken-off flush is freed on the loop | 56 ms for a flush | Both | `drop_aside` |
| All parts of the index split in one moment, and their pages fault twice | Up to 330 ms | The watchdog | Each part is full at another share. Its zeroes are written |
| The allocator returns a flushed memtable's pages, on any thread | 80 to 140 ms | The watchdog | A compute thread does it first |

**The first cure of `Marks::grow` was wrong twice.** Parts of bounded size should have bounded each insertion, and did. But well-hashed parts fill
at the same pace, so a few batches split them all. And a part came from `calloc` and was probed before it was written. The kernel then maps its page of zeroes, copies that at the first
write, and interrupts every core for it: three fifths of those stalls' samples were in `smp_call_function_many_cond` and `__send_ipi_mask`.
Moving entries over gradually from an old table to a new one was only weighed. It needs one allocation that grows with the data.

## Why queries waited

| Cause | Now |
|---|---|
| A flush ran on one thread, at 0.4 to 0.7 million series a second. The meters send 0.5 million, and a bulk load more. Memory filled | A large table is cut into lots for up to four threads |
| A query's fetch counted as the owner keeping up. So under queries the writer saw no backlog until the memory kept for them was spent too | Past seven eighths, rows are fetched as by a follower. They still count as waiting, with no new message or rule |
| `tmpfs` refuses `RWF_NOWAIT`, so each read of the cache there went to a blocking thread: 12% of the nodes' CPU | Such a folder is read in place |
| A split whose flush has run out of time throws that flush away, and its pieces replay millions of series | A matter of [placement](placement.md) |

The lots stay in one set. Sets of their own, or several smaller memtables flushed side by side, would have been simpler. But a device's query reads a page of each set's guide,
and more sets mean more merges. For the same reason the count of series starts a flush only at 4 million. Weighing a series as its 300 bytes' worth of replay was
set aside: two million homes would then be flushed with less than a row each.

## Why writes stalled

With half of the batteries alone, a second's p99 rose from 12 ms to between 35 and 65 in each of five rounds of packing reels, and in seconds of flushing alone it did so once.
The likely cause is that four puts of 8 MiB at once keep the store's one thread from the slots, and from the queries' reads of the catalog. The store was not profiled, and the whole mix's 0.9 s was not reproduced.

Putting large reels one at a time for a round's first 3 s was written and taken out again, since it was never timed. A slower round may let slots leave the writer's memory before they are packed.

## Probation

Two claims without a flush made an heir drop the rows that it held, and replay them through a child process. But that heir has applied them with no harm. Only their flush is untried, and
that can end a process but not silence one. So it keeps them unless the last owner has left the cluster. Not counting such claims at all would let rows that hang their owner fell each in turn.

## Figures

`windlass-load run --utility --scale 1 --fleets meters --store-nodes 1 --analysts 0 --duration 25s --history-interval 6h --audit-every 0 --seed 7`, with nodes of `--memory 12GiB --undo-window 0s --disk-cache 1GiB --split-above 10000000`
and their folders on `tmpfs`. The cluster and the tool shared 8 cores of a busy virtual machine. Each row is one run, no query had a wrong answer, and the changes were not timed one by one.

| Build | Nodes | Preload | Failed attempts | Sidelined | Latest row p50; p99, ms | Write p99, ms |
|---|---|---|---|---|---|---|
| Before | 3 | 43 s | 2,235 | Yes | 49,000; 64,000 | 10,700 |
| Parts, lots, backlog and `tmpfs` | 3 | 29 s | 66 | No | 524; 2,100 | 1,700 |
| The same, with a hundred times the `--split-above` | 3 | 30 s | 423 | No | 5,500; 6,400 | 3,300 |
| The same as the second | 1 | 31 s | 0 | No | 8.7; 569 | 78 |
| The same | 1 | 33 s | 0 | No | 9.0; 461 | 65 |

With three nodes the steward of that time split the shard by hash, and gave up on its flush. The aim of 25 ms was missed. On one node the slow seconds were those of the last two stalls in the first table.

**Never timed:** the cures of those two stalls, flushing a series of one row without turning it into columns (the code that this skips had about a fifth of the compute threads' samples), and
decoding only the hashes of a guide's page that lacks the device.

## What is left

- A slot is applied in one turn, since a flush or a query must not see half of one. In a bulk load it has up to 4 MiB, or 80,000 new series, which takes 20 to 150 ms. That no longer grows with the memtable.
- A new form for floats that began with 32 bits was not built. The past and standbys keep their segments through a lowering, and 0.8.1 must read those, so rewriting the listed ones would not be enough.
- After a crash with no heir, queries still wait for the replay.
- For rows of 1,000 fields the shard is no limit. At 7.5 million points a second the flush, reels and merges together took 8% of the node's CPU, and the rest went to requests.
