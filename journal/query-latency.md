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
The owner's task and cursor, and the sort, have since been removed from this path. The target of 0.45 ms is still missed.

| Tried or weighed | Outcome |
|---|---|
| The binary's text and constants remapped to huge pages | No change: 1.20–1.28 ms without, 1.21–1.35 with, in three alternating rounds |
| A hand-written parser for the commonest shapes | Not built. It could save at most the 11% of parsing and binding, for a second SQL grammar |
| A lower priority for compaction | Not built. Beside 12 spinning threads on 8 cores, a ping-pong of three processes had a p99 of 4.7 ms with the spinners at nice 5 and 0.44 ms at nice 15; `SCHED_BATCH` and longer slices did not help. But the median, which is the target, did not move for the better, and on a shared machine compaction would starve |

Three more designs went at the wake-ups. Four clusters shared 8 busy cores and were asked in turn, 50 queries at a time, in three rounds of 1,000:

| Design | p50, µs | CPU of the nodes, µs | Times a node's thread is put on a core |
|---|---|---|---|
| As it is | 471–544 | 365–413 | 6.0–6.9 |
| The asker yields once, so that the tail read leaves on its own thread, before the scan | 487–569 | 383–434 | 6.5–7.7 |
| That, and it polls for both replies for up to 0.6 ms | 1,054–1,135 | 803–870 | 6.3–7.6 |
| One request thread, so no hand-over within a node (`--threads 1`) | 460–536 | 352–405 | 4.0–4.3 |

None was kept. Yielding saved no hand-over. Polling doubled the time, most likely by keeping the core from the process that it waited for. One thread is the
most that any order of tasks could gain, and it gains 2%.

These times are *shorter* than an idle machine's 0.7 to 0.9 ms. A busy core needs no waking by the hypervisor, and the query waits for four
wake-ups in a row: asker, owner, asker, client. A database of one process has two.

The first guess for the tail read was a timer rounded up to a millisecond. The trace showed none on that path.

## Inputs that nothing was tuned to

29 queries on 10 devices with 500,000 jittered rows each, on 500,000 devices with three rows each, and on a table of ten rows.
Most took 1 to 20 ms. These did not:

| Query | ms | Cause | ms since, in nine runs on the loaded machine |
|---|---|---|---|
| The latest row of each of 10 long series | 62, on a request thread | The guess of the newest rows walked chunks from the oldest, so all 5 million rows passed through its heap | 4–20, median 8 |
| The top ten of 500,000 groups | 650 | A second hash table from group to slot, and an allocation for each group's key | 270–1,050, median 420. The asker merges the groups on one thread |
| The long table joined to the tiny one | Refused for memory | The planner has no row counts, so it holds the left table. The other way round takes 240 ms | 430–1,950, beside 400–590 the other way round: it [holds the smaller side](push-down.md#which-side-of-a-join-to-hold) |
| The first lookup among 500,000 series | 170 | Their index is over the share that is prepared unasked | Open |
| `avg(kw * 2)` over 5 million rows | 110 | Raw rows go to one thread of the asker | 16–46, beside 13–35 for `avg(kw)`: it is [applied to the owners' sums](push-down.md#a-change-of-unit) |
| `stddev`, or groups by a field | 110–150 | The same. A quarter of `stddev` is its arithmetic and most of the rest is moving rows, so more threads at the asker would gain little | Open: owners would need a new aggregate, and so a feature level |
