# Reusing the blocks that were freed last

It was built a third time, and taken out again.

## The problem

Under the utility mix the allocator had 13% of the nodes' samples, half of that on the one load that finds a free block's successor. mimalloc goes through all the free blocks of
a page before it reuses one. After a flush a node's heap is gigabytes of pages with free blocks, so nearly every block that it gives misses both the cache and the TLB. On the virtual
machine at hand that takes 200 to 390 ns. The first writes to the block miss too, and those show up in `memmove` and all over.

A stack of recent blocks had been tried twice, [for 0 to 3%](cold-code.md#what-was-tried). Both times it took only blocks of up to 512 bytes, none under a quota, and the heap was small.

## Measuring a few percent

Two runs differ by more than this gains. So one binary changed its setting every 137 ms, on all nodes at once, and the event loops' CPU time was read at each change.
[The patch](../experiments/switching-within-a-run/README.md) is kept. The figures are cores of the loops, with their standard errors. The builds had no profile, and other work ran on the machine's other cores.

| Blocks that are kept | Utility at 0.45, on 3 nodes | Brightwater, on 6 |
|---|---|---|
| None | 3.98 ± 0.03 | 1.25 ± 0.02 |
| Up to 1 KiB | 3.86 ± 0.03 | |
| Up to 512 KiB | 3.79 ± 0.03 | 1.23 ± 0.02 |

That looked like 5% of the loops' time under the utility, and under Brightwater like no more than the earlier tries found.

## Why it was taken out

That build told a charged block by its address, which it moved by 8 bytes. It could not be kept: every `malloc` aligns to 16 bytes, so a library that takes a `Vec<u8>` for 128-bit values may pass its own
tests and then fail only under a quota. The version for use asked mimalloc for each block's heap, as before, and had stacks for each heap, up to 256 KiB.

It ran side by side with the unchanged tree, on 16 cores each of an otherwise idle machine, with new seeds. It also had the changes for [idle nodes](idle-nodes.md), and a first version of the credit for each sender and home.

| Utility at 0.45, on 3 nodes | Unchanged | With the stacks |
|---|---|---|
| Cores of the nodes | 4.29, 4.71, 5.08 | 4.87, 4.90, 4.88 |
| The same over the load tool's, which does equal work | 1.13, 1.11, 1.06 | 1.14, 1.14, 1.11 |
| The allocator's share of the samples | 13.1% | 12.1% |

No gain showed. The 6.5% of samples on mimalloc's load of the next block became 6.1% in the function that pops the stack, and looking up the heap rose from 1.2% to 2.7%.
So a block that was freed a moment ago seems to miss as well. The guess is that megabytes of rows pass through the core's cache between two uses, and that a row of 1,000 fields took thousands of blocks at once.

**The mistake:** switching within a run compares two modes of one build. Its "none" paid for the sizes and the stacks' checks too, and was never set beside the unchanged allocator. Nor was the build that
was measured the one that was meant for use.

## What else was tried for the loops

| Change | The loops' CPU | A latest row's p50; p99, ms | A write's, ms | Verdict |
|---|---|---|---|---|
| A [beat](request-threads.md#the-beat) of 4 ms for 2 | −7% within a run; the store's −15% side by side | 6.0; 15 to 11.1; 26 | 14; 26 to 26; 46 | Not taken |
| One loop that is 78% busy, for two | −11% and −8%, in two pairs | 6.8; 15 to 6.7; 49, and 7.8; 17 to 6.7; 26 | 14; 26 to 15; 78, and 16; 29 to 15; 37 | Not taken |
| Huge pages always | −3% in one pair, which is within the noise | No change in that pair | | Not taken |

The first two make fewer and longer turns, and so find more of their code in the cache. Each pays for that with the gates on latency.

Huge pages took a chain of loads through 800 MB from 388 to 233 ns each, and through 160 MB from 207 to 183. But where the host has yet to back it, the first touch of one takes 4 to 9 ms.
They had been on whenever memory grew by 100 MB a second, which it does in the meters' minute and after a move. A trace of slow queries by stage found 44 such stalls on the loops in 23 s, of 6 to 18 ms each,
and the seconds with a p99 of 130 to 150 ms were theirs. So a node that answers a stream of queries now takes none. That was not traced again afterwards.
