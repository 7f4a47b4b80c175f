# Where a query's time went

**Problem.** Seven of the eight query targets were missed, although the engine alone met them all with room to spare. One field
of one device took 4 to 19 ms, of which the engine needed 0.02 and SQL 0.04.

**Method.** A cluster of three nodes was loaded once with the peers' data and kept. Queries went over raw sockets, so that a
first query could be told from a repeated one, and `perf record` took the system calls of all six processes on one clock. The machine
had a load of 100 to 280 from compilers. Even on 8 cores kept apart, code that had just been idle ran about ten times slower than in a
loop, so figures here compare only with their neighbours. [Performance](../docs/performance.md) has those from an idle machine.

| Cause | How it showed | Change |
|---|---|---|
| Cold indexes | The first 21 queries had a median of 19 ms, the next three rounds 2.8 to 5. Each new pair of table and segment decoded 6,000 series and sorted their tags | [Prepared by the writer](segment-cache.md#warming) |
| Cold segments after a split | Read from the code: the new owner fetches root, index and pages in series, and each other field is another block | Fetched ahead |
| The tail read | A query that scanned nothing took 1.8 ms, and `/health` 0.17. The trace showed two signed HTTP requests, each waiting on a round between replicas | The store's [lookup channel](store-speed.md) |
| Planning a union of ten tables | 6 ms of CPU before the first scan began, on the threads of lowest priority | [The direct route](short-queries.md#unions) |
| Reading a memtable by column | A quarter of the profile was one load instruction | [Tiles](scan-execution.md) |
| Pages read on request threads | 16% of a wide aggregate's CPU was on the two request threads of each node | One job locates, reads and decodes |
| Too few slices | A table of 6,000 devices made about three, for 8 cores | Slices shrink to a quarter, if that gives each thread one |
| The timing client | It ran on the main thread and its connection on another, and checked each answer before it asked again, while fresh data settled | One task; checks at the end |

## What is left of one field of one device

One traced query, asked of a node that does not own the device, in µs. Tracing and the loaded machine slow it to 1.4 ms.

| From | To | What |
|---|---|---|
| 0 | 490 | Asker: HTTP, JSON, parsing, binding |
| 490 | 720 | Asker: waking its second thread, and sending the scan. The tail read leaves at 600 and is back at 910, off the critical path |
| 720 | 840 | To the owner, and its wake-up |
| 840 | 1,110 | Owner: plan, one page read, decode, reply |
| 1,110 | 1,170 | Back |
| 1,170 | 1,410 | Asker: Arrow, sort, JSON, HTTP |

The same SQL takes 35 µs in a loop. The time is cache misses on code and data that nothing has touched for a millisecond, and the profile
is flat: the kernel 27%, binding 6%, parsing 5%, the scan 9%, JSON 3%, and no function outside the kernel above 4.5%, which is `malloc`.
The owner's task and cursor, and the sort, have since been removed from this path. The target of 0.45 ms is now met only on compacted data, in four runs of nine.

| Tried or weighed | Outcome |
|---|---|
| The binary's text and constants remapped to huge pages | No change: 1.20–1.28 ms without, 1.21–1.35 with, in three alternating rounds |
| A hand-written parser for the commonest shapes | Not built. It could save at most the 11% of parsing and binding, for a second SQL grammar. [Built later](short-queries.md#a-parser-for-the-commonest-forms), for the sake of a busy cluster |
| A lower priority for compaction | Not built. Beside 12 spinning threads on 8 cores, a ping-pong of three processes had a p99 of 4.7 ms with the spinners at nice 5 and 0.44 ms at nice 15; `SCHED_BATCH` and longer slices did not help. But the median, which is the target, did not move for the better, and on a shared machine compaction would starve |

### Wake-ups and hand-overs

On cores that compilers kept busy, the query took 0.47 to 0.54 ms, which is *less* than the 0.7 to 0.9 of an idle machine. A busy core needs no waking by
the hypervisor, and the query waits for four wake-ups in a row: asker, owner, asker, client. A database of one process has two.

A query also wakes a node's other request thread about twice. Call stacks showed why: hyper and `FuturesUnordered` wake their own task, which tokio takes for
a yield, and the tail read and the scan each ready a task. Each design below ran beside an unchanged cluster on the same 8 cores, and the two were asked in
turn, 50 queries at a time, in three rounds of 1,000.

| Design | Cores idle | p50, µs | Unchanged, µs |
|---|---|---|---|
| The asker polls for both replies, for up to 0.6 ms | None | 1,054–1,135 | 471–544 |
| The same | 75% | 573–598, for a quarter more CPU | 558–597 |
| A task that wakes itself is polled again on the spot (six rounds) | 30% | 702–832 | 671–797 |
| That, and the tail read leaves on the asker's thread, before the scan | 55% | 943–971 | 876–920 |
| That, but after the scan | 55% | 931–981 | 876–920 |
| One request thread (`--threads 1`) | None | 460–536 | 471–544 |
| The same (six rounds) | 70% | 492–659 | 558–762 |

None was kept. Polling on a busy core most likely keeps it from the very process that it waits for. Keeping to one of two threads saves up to one wake-up
in five, but puts the tail read's sends in series with the scan. Having only one thread gains 10 to 20% on idle cores, perhaps through warmer caches. That
would not reach the target, and it [costs the mix its tail latency](request-threads.md).

The first guess for the tail read was a timer rounded up to a millisecond. The trace showed none on that path.

## Inputs that nothing was tuned to

29 queries on 10 devices with 500,000 jittered rows each, on 500,000 devices with three rows each, and on a table of ten rows.
Most took 1 to 20 ms. These did not. The later figures are from a quieter machine, which alone about halves them.

| Query | ms | Cause | ms since, nine runs at a load of 20 |
|---|---|---|---|
| The latest row of each of 10 long series | 62, on a request thread | The guess of the newest rows walked chunks from the oldest, so all 5 million rows passed through its heap | 4.5 (4.0–16) |
| The top ten of 500,000 groups | 650 | A second hash table from group to slot, and an allocation for each group's key | 177 (147–377). The asker merges the groups on one thread |
| The long table joined to the tiny one | Refused for memory | The planner has no row counts, so it holds the left table. The other way round takes 240 ms | 136 (118–188), beside 119 the other way round: it [holds the smaller side](push-down.md#which-side-of-a-join-to-hold) |
| The first lookup among 500,000 series | 170 | Their index is over the share that is prepared unasked | Open |
| `avg(kw * 2)` over 5 million rows | 110 | Raw rows go to one thread of the asker | 5.9 (5.1–8.0), beside 4.0 for `avg(kw)`: it is [applied to the owners' sums](push-down.md#a-change-of-unit) |
| `stddev`, or groups by a field | 110–150 | The same. A quarter of `stddev` is its arithmetic and most of the rest is moving rows, so more threads at the asker would gain little | 64 (62–69). Open: owners would need a new aggregate, and so a feature level |
